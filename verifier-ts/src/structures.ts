// The "Structures" and "JSON documents" sections of docs/formats.md. Field order is significant.

import type { Hex } from "./bytes.js";
import {
  ACCOUNT,
  addOptionalField,
  BANK,
  BANKS,
  BOOL,
  COUNTER,
  type Codec,
  CURRENCY,
  DIGEST,
  defineArray,
  defineEnumeration,
  defineInteger,
  defineOptional,
  defineSizedBytes,
  defineString,
  defineStructure,
  EPOCH,
  GATEWAY,
  I32,
  I64,
  KEY,
  parseObject,
  readBanks,
  refineCodec,
  SIGNATURE,
  U8,
  type Value,
} from "./codec.js";
import { ENTRY_CONTENT } from "./content.js";
import { checkRule } from "./errors.js";
import { RETENTION } from "./operation.js";

const INSTANCE = defineEnumeration(["MAIN", "EPOCH_CHANGE"]);
export const OUTCOME = defineEnumeration([
  "APPLIED",
  "CANCELLED",
  "REJECTED_INSUFFICIENT_FUNDS",
  "REJECTED_UNKNOWN_ACCOUNT",
  "REJECTED_NOT_AUTHORIZED",
  "REJECTED_CURRENCY_MISMATCH",
  "REJECTED_INVALID_AMOUNT",
  "REJECTED_BALANCE_OVERFLOW",
  "REJECTED_MALFORMED",
  "REJECTED_ALREADY_EXISTS",
  "REJECTED_UNKNOWN_GATEWAY",
  "REJECTED_LIMIT_EXCEEDED",
  "REJECTED_DUPLICATE_REPAYMENT",
  "REJECTED_GATEWAY_REVOKED",
  "SKIPPED_WRONG_EPOCH",
  "SKIPPED_SEQUENCE_GAP",
  "SKIPPED_SEQUENCE_USED",
  "SKIPPED_UNKNOWN_KEY",
  "SKIPPED_INVALID_SIGNATURE",
  "SKIPPED_DEFERRED",
  "SKIPPED_BANK_SUSPENDED",
  "SKIPPED_DEADLINE_PASSED",
  "SKIPPED_ID_USED",
  "SKIPPED_WRONG_HORIZON",
  "SKIPPED_NOT_AUTHORIZED",
  "SKIPPED_WRONG_IMPORT_PHASE",
  "SKIPPED_REFERENCE_UNPAID",
  "REJECTED_RESERVED_27",
  "REJECTED_RESERVED_28",
  "REJECTED_RESERVED_29",
  "REJECTED_RESERVED_30",
  "REJECTED_RESERVED_31",
]);
const MERKLE_PATH = defineArray(DIGEST, 64);
const RESULT_NUMBER = defineInteger(4, 0, 65536);

const REPLICA_IDENTITY = defineStructure({
  replica_key: KEY,
  transport_key: KEY,
  peer_address: defineString(300),
  gateway_address: defineString(300),
});
export const MEMBER = defineStructure({
  name: defineString(200),
  bic: defineString(11),
  admin_key: KEY,
  replica: REPLICA_IDENTITY,
});
const ACCOUNT_RANGE = defineStructure({
  first_account_id: ACCOUNT,
  count: I32,
  currency: CURRENCY,
  balance: I64,
  credit_limit: I64,
});
const GENESIS_NAME = defineString(200);
const GENESIS_RANGES = {
  gateways: defineArray(defineStructure({ gateway_id: GATEWAY, key: KEY }), 2 ** 17),
  accounts: defineArray(ACCOUNT_RANGE, 2 ** 22),
};
const PLAIN_GENESIS = defineStructure({
  name: GENESIS_NAME,
  members: defineArray(MEMBER, 128),
  ...GENESIS_RANGES,
});
/** Added to the encoded count of members if a retention follows the accounts. */
const HAS_RETENTION = 256;
export const GENESIS: Codec<Value<typeof PLAIN_GENESIS> & { retention?: Value<typeof RETENTION> }> =
  {
    parse(json, path) {
      const { retention: retentionJson, ...fields } = parseObject(json, path);
      const genesis = PLAIN_GENESIS.parse(fields, path);
      if (retentionJson === undefined) {
        return genesis;
      }
      const retention = RETENTION.parse(retentionJson, `${path}.retention`);
      checkRule(
        Object.values(retention).every((value) => value >= 1n && value <= 2n ** 48n),
        `${path}.retention must have values from 1 to 2^48`,
      );
      return { ...genesis, retention };
    },
    encode: ({ name, members, retention, ...ranges }) =>
      GENESIS_NAME.encode(name) +
      I32.encode(members.length + (retention ? HAS_RETENTION : 0)) +
      members.map((member) => MEMBER.encode(member)).join("") +
      defineStructure(GENESIS_RANGES).encode(ranges) +
      (retention ? RETENTION.encode(retention) : ""),
    read(reader) {
      const name = GENESIS_NAME.read(reader);
      const count = I32.read(reader) as number;
      return {
        name,
        members: Array.from({ length: count % HAS_RETENTION }, () => MEMBER.read(reader)),
        ...(defineStructure(GENESIS_RANGES).read(reader) as object),
        ...(count >= HAS_RETENTION ? { retention: RETENTION.read(reader) } : {}),
      };
    },
  };

const RANK = defineStructure({ view: COUNTER, height: COUNTER });
export const BLOCK_ID = defineStructure({ height: COUNTER, hash: DIGEST });
const LEGACY_HEADER = defineStructure({
  chain_id: DIGEST,
  epoch: EPOCH,
  instance: INSTANCE,
  view: COUNTER,
  height: COUNTER,
  parent_hash: DIGEST,
  justify_rank: RANK,
  justify_hash: DIGEST,
  payload_digest: DIGEST,
  results_root: DIGEST,
  result_count: RESULT_NUMBER,
  history_root: DIGEST,
  entry_count: COUNTER,
  checkpoint_height: COUNTER,
  flags: U8,
  timestamp_millis: I64,
});
const HORIZON = defineStructure({ height: COUNTER, expiry_millis: I64 });
const RULES_V4 = 32;
export const BLOCK_HEADER: Codec<
  Value<typeof LEGACY_HEADER> & { horizon?: Value<typeof HORIZON> }
> = {
  parse(json, path) {
    const { horizon, ...fields } = parseObject(json, path);
    const header = LEGACY_HEADER.parse(fields, path);
    checkRule(
      (horizon !== undefined) === ((header.flags & RULES_V4) !== 0),
      `${path} must have a horizon exactly if it has flag ${RULES_V4}`,
    );
    return horizon === undefined
      ? header
      : { ...header, horizon: HORIZON.parse(horizon, `${path}.horizon`) };
  },
  encode: (header) =>
    LEGACY_HEADER.encode(header) + (header.horizon ? HORIZON.encode(header.horizon) : ""),
  read(reader) {
    const header = LEGACY_HEADER.read(reader) as { flags: number };
    return header.flags & RULES_V4 ? { ...header, horizon: HORIZON.read(reader) } : header;
  },
};

const COMMON_STATEMENT_FIELDS = {
  kind: defineEnumeration(["PREPARE", "COMMIT", "TIMEOUT", "ATTEST", "CONFIRM", "REPORT"]),
  epoch: EPOCH,
  instance: INSTANCE,
  rank: RANK,
  block_hash: DIGEST,
  justify_rank: RANK,
  is_last_in_view: BOOL,
};
const SHORT_STATEMENT = defineStructure(COMMON_STATEMENT_FIELDS);
const KINDS_WITH_DATA_DIGEST = ["ATTEST", "CONFIRM", "REPORT"];
export const STATEMENT = refineCodec(
  defineStructure({ ...COMMON_STATEMENT_FIELDS, data_digest: DIGEST }),
  "have an all-zero data_digest, because its kind does not sign that field",
  ({ kind, data_digest }) => KINDS_WITH_DATA_DIGEST.includes(kind) || /^0+$/.test(data_digest),
  (statement) =>
    SHORT_STATEMENT.encode(statement) +
    (KINDS_WITH_DATA_DIGEST.includes(statement.kind) ? statement.data_digest : ""),
  (reader) => {
    const fields = SHORT_STATEMENT.read(reader) as { kind: string };
    const hasDigest = KINDS_WITH_DATA_DIGEST.includes(fields.kind);
    return { ...fields, data_digest: hasDigest ? DIGEST.read(reader) : "0".repeat(64) };
  },
);
const CERTIFICATE = refineCodec(
  defineStructure({ statement: STATEMENT, signers: BANKS, signatures: defineArray(SIGNATURE) }),
  "have one signature for each signer",
  ({ signers, signatures }) => signers.length === signatures.length,
  ({ statement, signers, signatures }) =>
    STATEMENT.encode(statement) + BANKS.encode(signers) + signatures.join(""),
  (reader) => {
    const statement = STATEMENT.read(reader);
    const signers = readBanks(reader);
    return { statement, signers, signatures: signers.map(() => SIGNATURE.read(reader)) };
  },
);

const DESCENDANT = defineStructure({ header: BLOCK_HEADER, history_path: MERKLE_PATH });
const PLAIN_BLOCK_PROOF = defineStructure({
  header: BLOCK_HEADER,
  descendant: defineOptional(DESCENDANT),
  certificate: CERTIFICATE,
});
const HAS_DESCENDANT = 1;
const HAS_WINNER_PATH = 2;
export const BLOCK_PROOF: Codec<Value<typeof PLAIN_BLOCK_PROOF> & { winner_path?: Hex[] }> = {
  parse(json, path) {
    const { winner_path, ...fields } = parseObject(json, path);
    const proof = PLAIN_BLOCK_PROOF.parse(fields, path);
    return winner_path === undefined
      ? proof
      : { ...proof, winner_path: MERKLE_PATH.parse(winner_path, `${path}.winner_path`) };
  },
  encode: ({ header, descendant, certificate, winner_path }) =>
    BLOCK_HEADER.encode(header) +
    U8.encode((descendant ? HAS_DESCENDANT : 0) | (winner_path ? HAS_WINNER_PATH : 0)) +
    (descendant ? DESCENDANT.encode(descendant) : "") +
    CERTIFICATE.encode(certificate) +
    (winner_path ? MERKLE_PATH.encode(winner_path) : ""),
  read(reader) {
    const header = BLOCK_HEADER.read(reader);
    const parts = U8.read(reader) as number;
    return {
      header,
      descendant: parts & HAS_DESCENDANT ? DESCENDANT.read(reader) : null,
      certificate: CERTIFICATE.read(reader),
      ...(parts & HAS_WINNER_PATH ? { winner_path: MERKLE_PATH.read(reader) } : {}),
    };
  },
};
export const RECEIPT = defineStructure({
  content: ENTRY_CONTENT,
  outcome: OUTCOME,
  leaf_index: RESULT_NUMBER,
  results_path: MERKLE_PATH,
  block_proof: BLOCK_PROOF,
});
const DIVERGENCE = defineStructure({
  higher_header: BLOCK_HEADER,
  ancestor_hash: DIGEST,
  history_path: MERKLE_PATH,
});
const PROOF_CULPRIT = defineStructure({
  key: KEY,
  first_signature: SIGNATURE,
  second_signature: SIGNATURE,
});
export const PROOF = defineStructure({
  first: STATEMENT,
  second: STATEMENT,
  divergence: defineOptional(DIVERGENCE),
  culprits: defineArray(PROOF_CULPRIT, 128),
});
const PROOFS = defineArray(PROOF, 256);
const DISPLACEMENT = defineStructure({ surviving_hash: DIGEST, history_path: MERKLE_PATH });
const REVERSAL_PROOF = defineStructure({
  displaced_receipt: RECEIPT,
  displacement: defineOptional(DISPLACEMENT),
  proofs: PROOFS,
  current: defineOptional(RECEIPT),
});

export const FRAGMENT_LENGTH = 65536;
export const REGISTRY_FRAGMENT = defineStructure({
  bank: U8,
  bytes: defineSizedBytes(FRAGMENT_LENGTH),
});
const REGISTRY_PROOF = defineStructure({
  first_chunk_index: defineInteger(4, 0, 2 ** 31 - 1025),
  chunk_count: defineInteger(4, 0, 2 ** 31 - 1),
  fragments: defineArray(REGISTRY_FRAGMENT, 1024),
  paths: defineArray(MERKLE_PATH, 1024),
});

const ADMIN_SIGNATURE = defineStructure({ bank: BANK, signature: SIGNATURE });
const OCCUPANT = defineStructure({
  identity: REPLICA_IDENTITY,
  is_fresh: BOOL,
  checkpoint: BLOCK_ID,
  readiness: SIGNATURE,
});
const SEAT_CHANGE = defineStructure({ bank: BANK, occupant: defineOptional(OCCUPANT) });
const BANK_CHANGES = defineStructure({
  new_members: defineArray(MEMBER, 128),
  key_resets: defineArray(
    defineStructure({ bank: BANK, key: KEY, consent: defineOptional(SIGNATURE) }),
    128,
  ),
});
const CHANGE_NUMBER = defineInteger(4, 0, 2 ** 31 - 1);
const ADMIN_SIGNATURES = defineArray(ADMIN_SIGNATURE, 128);
const PLAIN_CHANGE = defineStructure({
  epoch: EPOCH,
  number: CHANGE_NUMBER,
  seats: defineArray(SEAT_CHANGE, 128),
  signatures: ADMIN_SIGNATURES,
});
/** Added to the count of seats if `banks` follows them. */
const HAS_BANKS = 256;

/** Returns the encoding of `change` without its signatures. */
export function encodeUnsignedChange({ epoch, number, seats, banks }: CommitteeChange): Hex {
  return (
    EPOCH.encode(epoch) +
    CHANGE_NUMBER.encode(number) +
    I32.encode(seats.length + (banks ? HAS_BANKS : 0)) +
    seats.map((seat) => SEAT_CHANGE.encode(seat)).join("") +
    (banks ? BANK_CHANGES.encode(banks) : "")
  );
}

export const COMMITTEE_CHANGE: Codec<Value<typeof PLAIN_CHANGE> & { banks?: BankChanges }> = {
  parse(json, path) {
    const { banks: banksJson, ...fields } = parseObject(json, path);
    const change = PLAIN_CHANGE.parse(fields, path);
    if (banksJson === undefined) {
      return change;
    }
    const banks = BANK_CHANGES.parse(banksJson, `${path}.banks`);
    checkRule(banks.new_members.length + banks.key_resets.length > 0, `${path}.banks is empty`);
    return { ...change, banks };
  },
  encode: (change) => encodeUnsignedChange(change) + ADMIN_SIGNATURES.encode(change.signatures),
  read(reader) {
    const epoch = EPOCH.read(reader);
    const number = CHANGE_NUMBER.read(reader);
    const count = Number(reader.readUnsigned(4));
    return {
      epoch,
      number,
      seats: Array.from({ length: count % HAS_BANKS }, () => SEAT_CHANGE.read(reader)),
      ...(count >= HAS_BANKS ? { banks: BANK_CHANGES.read(reader) } : {}),
      signatures: ADMIN_SIGNATURES.read(reader),
    };
  },
};
export const WAIVER = defineStructure({
  epoch: EPOCH,
  seats: BANKS,
  signatures: defineArray(ADMIN_SIGNATURE, 128),
});
export const REPORT_BODY = defineStructure({
  epoch: EPOCH,
  culprits: BANKS,
  change: defineOptional(COMMITTEE_CHANGE),
  committed_tip: defineOptional(CERTIFICATE),
  attested: defineOptional(CERTIFICATE),
  commit_voted: defineArray(CERTIFICATE, 64),
});
const DISPLACED_SEGMENT = defineStructure({
  tip: BLOCK_ID,
  parent_height: COUNTER,
  fork_height: COUNTER,
  is_committed: BOOL,
});
export const DECISION = defineStructure({
  reports: defineArray(
    defineStructure({ body: REPORT_BODY, bank: BANK, signature: SIGNATURE }),
    128,
  ),
  proofs: PROOFS,
  change: defineOptional(COMMITTEE_CHANGE),
  winner: BLOCK_HEADER,
  displaced: defineArray(DISPLACED_SEGMENT, 8448),
  admin_keys: defineArray(KEY, 128),
});
export const EPOCH_RECORD = defineStructure({
  decision: DECISION,
  block_proof: BLOCK_PROOF,
  counted_proofs: PROOFS,
  counted_changes: defineArray(COMMITTEE_CHANGE, 16),
  waiver: defineOptional(WAIVER),
});

const EPOCH_START = defineStructure({
  epoch: defineInteger(4, 1, 2 ** 31 - 2),
  records_hash: DIGEST,
});
export const EPOCH_SUMMARY = defineStructure({
  start: EPOCH_START,
  decision_hash: DIGEST,
  start_header: BLOCK_HEADER,
  seats: defineArray(defineStructure({ bank: BANK, identity: REPLICA_IDENTITY }), 128),
  admin_keys: defineArray(KEY, 128),
  added_members: defineArray(MEMBER, 128),
});

function addEpochStart<T extends object>(document: Codec<T>) {
  return addOptionalField(document, "epoch_start", EPOCH_START);
}

function defineEnvelope<const Type>(type: Type) {
  return { type: defineEnumeration([type]), version: defineEnumeration([1]), chain_id: DIGEST };
}

const CULPRIT = defineStructure({ bank: BANK, name: defineString(200), key: KEY });
export const GENESIS_DOCUMENT = defineStructure({
  ...defineEnvelope("genesis"),
  genesis: GENESIS,
  approvals: defineArray(ADMIN_SIGNATURE),
});
export const TRUST_ANCHOR_DOCUMENT = addOptionalField(
  defineStructure({
    ...defineEnvelope("trust_anchor"),
    addresses: defineArray(
      defineStructure({
        bank: BANK,
        peer_address: defineString(300),
        gateway_address: defineString(300),
      }),
    ),
    genesis: GENESIS,
    approvals: defineArray(ADMIN_SIGNATURE),
    epoch_records: defineArray(EPOCH_RECORD),
  }),
  "summary",
  EPOCH_SUMMARY,
);
export const DOCUMENTS = {
  receipt: addEpochStart(
    defineStructure({
      ...defineEnvelope("receipt"),
      receipt: RECEIPT,
      epoch_records: defineArray(EPOCH_RECORD),
    }),
  ),
  evidence: addEpochStart(
    defineStructure({
      ...defineEnvelope("evidence"),
      culprits: defineArray(CULPRIT),
      proofs: defineArray(PROOF),
      epoch_records: defineArray(EPOCH_RECORD),
    }),
  ),
  reversal: addEpochStart(
    defineStructure({
      ...defineEnvelope("reversal"),
      culprits: defineArray(CULPRIT),
      reversal: REVERSAL_PROOF,
      epoch_records: defineArray(EPOCH_RECORD),
    }),
  ),
  unused_sequence: defineStructure({
    ...defineEnvelope("unused_sequence"),
    gateway_id: GATEWAY,
    sequence: I64,
    header: BLOCK_HEADER,
    checkpoint: CERTIFICATE,
    registry: REGISTRY_PROOF,
    epoch_records: defineArray(EPOCH_RECORD),
  }),
};

export type AdminSignature = Value<typeof ADMIN_SIGNATURE>;
export type BlockHeader = Value<typeof BLOCK_HEADER>;
export type BlockId = Value<typeof BLOCK_ID>;
export type BankChanges = Value<typeof BANK_CHANGES>;
export type Member = Value<typeof MEMBER>;
export type BlockProof = Value<typeof BLOCK_PROOF>;
export type Certificate = Value<typeof CERTIFICATE>;
export type CommitteeChange = Value<typeof COMMITTEE_CHANGE>;
export type Culprit = Value<typeof CULPRIT>;
export type EpochRecord = Value<typeof EPOCH_RECORD>;
export type EpochStart = Value<typeof EPOCH_START>;
export type EpochSummary = Value<typeof EPOCH_SUMMARY>;
export type Genesis = Value<typeof GENESIS>;
export type Proof = Value<typeof PROOF>;
export type Rank = Value<typeof RANK>;
export type Receipt = Value<typeof RECEIPT>;
export type ReplicaIdentity = Value<typeof REPLICA_IDENTITY>;
export type ReversalProof = Value<typeof REVERSAL_PROOF>;
export type Statement = Value<typeof STATEMENT>;
export type UnusedSequence = Value<typeof DOCUMENTS.unused_sequence>;
export type Waiver = Value<typeof WAIVER>;
