// The operator API of bank 0, after a fork in epoch 0 and a readmission in epoch 1.

const NOW_MILLIS = Date.parse("2027-01-08T10:00:00Z");
const HASH = "ab".repeat(32);

export const LONG_NAME = "Landesbank Mitteldeutschland Girozentrale";

function createStatement(view: string) {
  const rank = { view, height: "420" };
  return { kind: "COMMIT", rank, block_hash: HASH, justify_rank: rank };
}

function createPayment(kind: string, netChange: string, previous: string, current: string) {
  const operation = {
    kind: "transfer",
    debit_account: "0:7",
    credit_account: "1:4",
    amount: "933",
    reference: "eb6305c9-1f7f-49de-aed0-16487c27b42d",
  };
  return {
    kind,
    previous_outcome: previous,
    current_outcome: current,
    net_change: netChange,
    currency: "EUR",
    minor_digits: 2,
    content: { gateway_id: "0:1", sequence: "17", operation },
  };
}

function createFork() {
  const segment = {
    committed: true,
    fork_height: 400,
    parent_height: 400,
    tip_height: 430,
    tip_hash: HASH,
    entry_count: 90,
    winner_entry_count: 120,
  };
  const statement = createStatement("9");
  return {
    id: 0,
    state: "CLOSED",
    cause: "FORK",
    started: "2027-01-08T09:01:37.500Z",
    resumed: "2027-01-08T09:01:39Z",
    write_pause_s: 99,
    seats_before: 4,
    seats_after: 2,
    culprits: [{}, {}],
    timeline: [
      { time: "2027-01-08T09:01:37.500Z", kind: "FROZEN", detail: "Writes stopped." },
      { time: "2027-01-08T09:01:38Z", kind: "DECIDED", detail: "Epoch 1 extends height 440." },
    ],
    proofs: [{ offense: "EQUIVOCATION", first: statement, second: statement, banks: [2, 3] }],
    decision: { winner_height: 440, winner_hash: HASH, displaced: [segment] },
    incomplete_reason: null,
    summary: {
      kept_count: "10",
      replayed_count: "78",
      reverted_count: "2",
      net_changes: [{ bank: 0, currency: "EUR", amount: "-1499800", transfer_count: "2" }],
    },
    minor_digits: { EUR: 2 },
  };
}

export function createResponses() {
  const fork = createFork();
  const readmission = { ...fork, id: 1, cause: "COMMITTEE_CHANGE", proofs: [] };
  return {
    "/v1/status": {
      state: "ACTIVE",
      payment_index: { complete: true, key_count: "240", blocks_remaining: "0" },
      since: fork.resumed,
      reason: "The replica commits blocks.",
      next_action: "None.",
      writable: true,
      stale: false,
      reads: "CURRENT",
      signing: true,
      epoch: 2,
      view: 12,
      leader: 1,
      height: 900,
      finality: { height: 899, lag: 0.2, delayed: false },
      checkpoint: { height: 890 },
      committee: { size: 4, quorum: 3, proven_faulty: [] },
      recovery: null,
      disk_free_bytes: 2 ** 36,
      chain_id: HASH,
      bank: 0,
      entry_count: 5000,
    },
    "/v1/members": {
      members: [LONG_NAME, "Banco Atlas", "Credit Nord", "Delta Bank"].map((name, bank) => ({
        bank,
        name,
        status: "REACHABLE",
        replica: {},
      })),
    },
    "/v1/series": { now_ms: NOW_MILLIS, samples: [] },
    "/v1/incidents": { incidents: [fork, readmission] },
    "/v1/incidents/0": fork,
    "/v1/incidents/1": readmission,
    "/v1/incidents/0/reversals": {
      count: 2,
      has_bookings: true,
      incomplete_reason: null,
      counts: { NOW_APPLIED: 1, REVERSED: 1 },
      payments: [
        createPayment("NOW_APPLIED", "-1500000", "REJECTED_INSUFFICIENT_FUNDS", "APPLIED"),
        createPayment("REVERSED", "200", "APPLIED", "REJECTED_INSUFFICIENT_FUNDS"),
      ],
    },
  };
}
