import { applyBankChanges, verifyBankChanges } from "./banks.js";
import { computeDigest, type Hex } from "./bytes.js";
import {
  addEpoch,
  type Chain,
  type Committee,
  checkSameEpoch,
  computeQuorum,
  computeSupermajority,
  createMissingRecordsError,
  type EpochState,
  findFirstSeat,
  getCommittee,
  getEpochState,
  getNewestEpoch,
  isSignedBy,
  mergeChains,
  truncateChain,
  verifyAdminSignatures,
} from "./chain.js";
import { BANK, BANKS, EPOCH, U8 } from "./codec.js";
import { checkDistinct, checkRule, verifyInContext } from "./errors.js";
import { computeBlockId, prependTag, Tag } from "./hashes.js";
import { collectProvenKeys, verifyProofs } from "./proofs.js";
import { verifyBlockProof, verifyCertificateSignatures } from "./receipts.js";
import {
  type AdminSignature,
  BLOCK_ID,
  type CommitteeChange,
  DECISION,
  type EpochRecord,
  type EpochStart,
  encodeUnsignedChange,
  PROOF,
  type ReplicaIdentity,
  type Waiver,
} from "./structures.js";

const DECISION_PAYLOAD_TYPE = 1;

async function verifyAdminQuorum(
  chain: Chain,
  committee: Committee,
  tag: number,
  data: Hex,
  signatures: readonly AdminSignature[],
): Promise<void> {
  const quorum = computeQuorum(committee.members.length);
  checkRule(
    signatures.length >= quorum,
    `${signatures.length} admin signatures are below the quorum of ${quorum}`,
  );
  await verifyAdminSignatures(chain, committee, tag, data, signatures);
}

function applyChange(
  committee: Committee,
  change: CommitteeChange | null,
): Map<number, ReplicaIdentity> {
  const seats = new Map(committee.seats);
  for (const { bank, occupant } of change?.seats ?? []) {
    if (occupant === null) {
      seats.delete(bank);
    } else {
      seats.set(bank, occupant.identity);
    }
  }
  return seats;
}

/** `committee` is the newest committee of `chain`. */
async function verifyChange(
  chain: Chain,
  committee: Committee,
  change: CommitteeChange,
): Promise<void> {
  checkRule(change.epoch === committee.epoch, `its epoch is ${change.epoch}`);
  await verifyAdminQuorum(
    chain,
    committee,
    Tag.COMMITTEE_CHANGE,
    encodeUnsignedChange(change),
    change.signatures,
  );
  checkDistinct(
    change.seats.map(({ bank }) => bank),
    "seats lists a bank twice",
  );
  for (const { bank, occupant } of change.seats) {
    checkRule(
      change.signatures.some((signature) => signature.bank === bank),
      `bank ${bank} has not signed the change of its seat`,
    );
    if (occupant !== null) {
      const key = occupant.identity.replica_key;
      const readiness =
        EPOCH.encode(change.epoch) + BANK.encode(bank) + BLOCK_ID.encode(occupant.checkpoint);
      checkRule(findFirstSeat(chain, key) === undefined, `replica key ${key} already had a seat`);
      checkRule(
        await isSignedBy(chain, key, Tag.READINESS, readiness, occupant.readiness),
        `the readiness signature for bank ${bank} is invalid`,
      );
    }
  }
  if (change.banks !== undefined) {
    await verifyBankChanges(chain, committee, change.banks);
  }
  const seatCount = committee.seats.size;
  const freshLimit = computeQuorum(seatCount) + computeSupermajority(seatCount) - seatCount - 1;
  const freshCount = change.seats.filter(
    ({ bank, occupant }) => occupant?.is_fresh && committee.seats.has(bank),
  ).length;
  checkRule(
    freshCount <= freshLimit,
    `${freshCount} fresh seats exceed the limit of ${freshLimit}`,
  );
  const identities = [...applyChange(committee, change).values()];
  checkRule(identities.length > 0, "it removes every seat");
  for (const name of ["replica_key", "transport_key"] as const) {
    checkDistinct(
      identities.map((identity) => identity[name]),
      `two seats share a ${name}`,
    );
  }
}

async function verifyWaiver(chain: Chain, committee: Committee, waiver: Waiver): Promise<void> {
  checkRule(waiver.epoch === committee.epoch, `its epoch is ${waiver.epoch}`);
  checkRule(
    waiver.seats.length > 0 && waiver.seats.every((bank) => committee.seats.has(bank)),
    "seats is not a non-empty subset of the committee",
  );
  const data = EPOCH.encode(waiver.epoch) + BANKS.encode(waiver.seats);
  await verifyAdminQuorum(chain, committee, Tag.WAIVER, data, waiver.signatures);
}

async function verifyDecisionBlock(
  { block_proof, decision }: EpochRecord,
  epoch: number,
): Promise<void> {
  const {
    header,
    certificate: { statement },
  } = block_proof;
  await verifyBlockProof(block_proof);
  checkRule(block_proof.winner_path === undefined, "its block proof has a winner_path");
  checkRule(
    statement.kind === "COMMIT" &&
      statement.epoch === epoch &&
      statement.instance === "EPOCH_CHANGE",
    `the certificate is not a COMMIT of instance EPOCH_CHANGE in epoch ${epoch}`,
  );
  const payload = U8.encode(DECISION_PAYLOAD_TYPE) + DECISION.encode(decision);
  checkRule(
    header.height === 1n &&
      header.payload_digest === (await computeDigest(prependTag(Tag.PAYLOAD, payload))),
    "the decision is not the payload of the certified block at height 1",
  );
}

function checkSignerCount(
  committee: Committee,
  { block_proof, waiver }: EpochRecord,
  provenKeys: ReadonlySet<Hex>,
): void {
  const { signers } = block_proof.certificate;
  const countWithProven = (banks: readonly number[]) =>
    [...committee.seats].filter(
      ([bank, seat]) => banks.includes(bank) || provenKeys.has(seat.replica_key),
    ).length;
  const supermajority = computeSupermajority(committee.seats.size);
  const isWaived =
    waiver !== null &&
    countWithProven(waiver.seats) >= computeQuorum(committee.seats.size) &&
    waiver.seats.every((bank) => signers.includes(bank));
  checkRule(
    (signers.length > 0 && countWithProven(signers) >= supermajority) || isWaived,
    `${signers.length} seats signed, ${countWithProven(signers)} with the proven ones; ` +
      `expected ${supermajority} or a sufficient waiver`,
  );
}

async function verifyNextEpoch(chain: Chain, record: EpochRecord): Promise<EpochState> {
  const { decision, counted_changes, waiver } = record;
  const committee = getCommittee(chain);
  await verifyDecisionBlock(record, committee.epoch);
  const excludedKeys = collectProvenKeys(await verifyProofs(chain, decision.proofs));
  const countedKeys = collectProvenKeys(await verifyProofs(chain, record.counted_proofs));
  for (const change of [decision.change ?? [], counted_changes].flat()) {
    await verifyInContext("committee change", () => verifyChange(chain, committee, change));
  }
  if (waiver !== null) {
    await verifyInContext("waiver", () => verifyWaiver(chain, committee, waiver));
  }
  await verifyCertificateSignatures(chain, committee, record.block_proof.certificate, (signer) =>
    counted_changes
      .flatMap(({ seats }) => seats)
      .flatMap(({ bank, occupant }) =>
        bank === signer && occupant ? [occupant.identity.replica_key] : [],
      ),
  );
  checkSignerCount(committee, record, new Set([...excludedKeys, ...countedKeys]));
  const seats = new Map(
    [...applyChange(committee, decision.change)].filter(
      ([, seat]) => !excludedKeys.has(seat.replica_key),
    ),
  );
  checkRule(seats.size > 0, "the next committee has no seat");
  const banks = decision.change?.banks;
  const members = [...committee.members, ...(banks?.new_members ?? [])];
  checkRule(
    decision.admin_keys.length === members.length,
    "admin_keys does not have one key for each bank",
  );
  checkRule(
    banks === undefined ||
      applyBankChanges(decision.admin_keys.slice(0, committee.members.length), banks).join() ===
        decision.admin_keys.join(),
    "admin_keys lacks a key that the change installs",
  );
  const nextCommittee = {
    epoch: committee.epoch + 1,
    seats,
    adminKeys: decision.admin_keys,
    members,
  };
  const { hash } = await computeBlockId(record.block_proof.header);
  const previousHash = getEpochState(chain, committee.epoch).recordsHash;
  return {
    committee: nextCommittee,
    recordsHash: await computeDigest(prependTag(Tag.EPOCH_RECORDS, previousHash + hash)),
    decision: {
      hash,
      winner: decision.winner,
      proofs: decision.proofs.map((proof) => PROOF.encode(proof)),
      forkHeights: decision.displaced.map(({ fork_height }) => fork_height),
    },
  };
}

/** Returns the next epoch, if `record` closes the newest one of `chain`. */
export function verifyEpochRecord(chain: Chain, record: EpochRecord): Promise<EpochState> {
  return verifyInContext(`epoch record ${getNewestEpoch(chain)}`, () =>
    verifyNextEpoch(chain, record),
  );
}

/**
 * Verifies `records` from `start`, or from epoch 0. Returns the longer of `knownChain` and the chain
 * that they give, which must not contradict each other.
 */
export async function mergeEpochRecords(
  knownChain: Chain,
  records: readonly EpochRecord[],
  start?: EpochStart,
): Promise<Chain> {
  const startEpoch = start?.epoch ?? 0;
  if (startEpoch > getNewestEpoch(knownChain)) {
    throw createMissingRecordsError(startEpoch);
  }
  checkRule(
    start === undefined || start.records_hash === getEpochState(knownChain, startEpoch).recordsHash,
    `an epoch before ${startEpoch} has two successors: the document starts from other epoch records than the known ones`,
  );
  if (records.length === 0) {
    return knownChain;
  }
  const chain = truncateChain(knownChain, startEpoch);
  for (const record of records) {
    addEpoch(chain, await verifyEpochRecord(chain, record));
    const epoch = getNewestEpoch(chain);
    if (epoch >= knownChain.firstEpoch && epoch <= getNewestEpoch(knownChain)) {
      checkSameEpoch(knownChain, chain, epoch);
    }
  }
  return mergeChains(knownChain, chain);
}
