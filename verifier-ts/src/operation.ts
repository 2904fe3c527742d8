import { ByteReader, encodeInteger, type Hex, parseHex } from "./bytes.js";
import {
  ACCOUNT,
  BOOL,
  type Codec,
  CURRENCY,
  DIGEST,
  defineEnumeration,
  defineFixedBytes,
  defineId,
  defineStructure,
  GATEWAY,
  I32,
  I64,
  KEY,
  parseObject,
  U8,
  UUID,
  type Value,
} from "./codec.js";
import { checkRule } from "./errors.js";

const BYTE_COUNT = 41;

const ROLES = ["READ_ONLY", "PAYING", "FUNDING"];
export const GATEWAY_LIMITS = defineStructure({
  version: I32,
  role: defineEnumeration(ROLES),
  first_index: I32,
  last_index: I32,
  transfer_limit: I64,
  period_limit: I64,
  period_seconds: I32,
});
const DEADLINE: Codec<bigint> = {
  parse(json, path) {
    const value = I64.parse(json, path);
    checkRule(value >= 0n && value < 2n ** 48n, `${path} must be from 0 to 2^48 - 1`);
    return value;
  },
  encode: (value) => encodeInteger(value, 6),
  read: (reader) => reader.readUnsigned(6).toString(),
};
export const RETENTION = defineStructure({ minimum_millis: I64, minimum_entry_count: I64 });
const SHORT_ACCOUNT = defineId(5, 32n);

/** The fields of each kind with their total length in bytes, in the order of the codes from 1. */
const LAYOUTS = {
  transfer: {
    fields: defineStructure({
      debit_account: ACCOUNT,
      credit_account: ACCOUNT,
      amount: I64,
      reference: UUID,
    }),
    byteCount: 40,
  },
  // Its JSON form omits a key_hash of zeros.
  cancel: { fields: defineStructure({ key_hash: UUID }), byteCount: 16 },
  register_gateway: { fields: defineStructure({ gateway_id: GATEWAY, key: KEY }), byteCount: 36 },
  revoke_gateway: { fields: defineStructure({ gateway_id: GATEWAY }), byteCount: 4 },
  open_account: {
    fields: defineStructure({ account_id: ACCOUNT, currency: CURRENCY }),
    byteCount: 12,
  },
  rotate_admin_key: { fields: defineStructure({ key: KEY }), byteCount: 32 },
  approve_funding_account: {
    fields: defineStructure({ account_id: ACCOUNT, currency: CURRENCY, credit_limit: I64 }),
    byteCount: 20,
  },
  // Its JSON form has the kind "transfer".
  transfer_with_deadline: {
    fields: defineStructure({
      not_after_millis: DEADLINE,
      debit_account: SHORT_ACCOUNT,
      credit_account: SHORT_ACCOUNT,
      amount: I64,
      reference: UUID,
    }),
    byteCount: 40,
  },
  limit_gateway: {
    fields: defineStructure({ gateway_id: GATEWAY, limits: GATEWAY_LIMITS }),
    byteCount: 37,
  },
  approve_suspension: {
    fields: defineStructure({ bank: U8, is_suspended: BOOL, version_millis: I64 }),
    byteCount: 10,
  },
  approve_credit_limit: {
    fields: defineStructure({ account_id: ACCOUNT, credit_limit: I64, version_millis: I64 }),
    byteCount: 24,
  },
  approve_deadlines: { fields: defineStructure({}), byteCount: 0 },
  claim: {
    fields: defineStructure({ previous_token: I32, token: I32, first_sequence: I64 }),
    byteCount: 16,
  },
  reservation: {
    fields: defineStructure({ reference: UUID, key_hash: UUID, attempt: I64 }),
    byteCount: 40,
  },
  prove_admin_key: {
    fields: defineStructure({ is_second_part: BOOL, part: DIGEST }),
    byteCount: 33,
  },
  import: {
    fields: defineStructure({ old_gateway_id: GATEWAY, old_sequence: I64 }),
    byteCount: 12,
  },
  complete_import: { fields: defineStructure({}), byteCount: 0 },
  approve_retention: {
    fields: defineStructure({ retention: RETENTION, version_millis: I64 }),
    byteCount: 24,
  },
  approve_account_limit: { fields: defineStructure({ bank: U8, page_count: I32 }), byteCount: 5 },
};

type Kind = keyof typeof LAYOUTS;
export type Operation =
  | { [K in Kind]: { kind: K } & Value<(typeof LAYOUTS)[K]["fields"]> }[Kind]
  | { kind: "malformed"; hex: Hex };

const KINDS = Object.keys(LAYOUTS) as Kind[];
const KIND = defineEnumeration(["malformed", ...KINDS]);
const MALFORMED_FIELDS = defineStructure({ hex: defineFixedBytes(BYTE_COUNT) });

/** The highest code that version 0.1.0 decodes. It wrote any higher one as "malformed". */
const LAST_ORIGINAL_CODE = 7;

const NO_KEY_HASH = "00000000-0000-0000-0000-000000000000";

function getByte(hex: Hex, offset: number): number {
  return Number.parseInt(hex.slice(2 * offset, 2 * offset + 2), 16);
}

function isWellFormed(hex: Hex): boolean {
  const kind = KINDS[getByte(hex, 0) - 1];
  return (
    kind !== undefined &&
    /^0*$/.test(hex.slice(2 + 2 * LAYOUTS[kind].byteCount)) &&
    (kind !== "limit_gateway" || getByte(hex, 9) < ROLES.length) &&
    (kind !== "prove_admin_key" || getByte(hex, 1) <= 1) &&
    (kind !== "approve_suspension" || getByte(hex, 2) <= 1)
  );
}

/** Returns whether version 0.1.0 wrote this well-formed operation as "malformed". */
function isNewer(hex: Hex): boolean {
  const code = getByte(hex, 0);
  return code > LAST_ORIGINAL_CODE || (KINDS[code - 1] === "cancel" && !/^0*$/.test(hex.slice(2)));
}

export const OPERATION: Codec<Operation> = {
  parse(json, path) {
    const { kind: kindJson, ...fieldsJson } = parseObject(json, path);
    checkRule(kindJson !== "transfer_with_deadline", `${path}.kind is unknown`);
    const hasDeadline = kindJson === "transfer" && Object.hasOwn(fieldsJson, "not_after_millis");
    const kind = hasDeadline ? "transfer_with_deadline" : KIND.parse(kindJson, `${path}.kind`);
    if (kind === "cancel") {
      checkRule(fieldsJson.key_hash !== NO_KEY_HASH, `${path}.key_hash must not be zero`);
      return {
        kind,
        ...LAYOUTS[kind].fields.parse({ key_hash: NO_KEY_HASH, ...fieldsJson }, path),
      };
    }
    if (kind !== "malformed") {
      return { kind, ...LAYOUTS[kind].fields.parse(fieldsJson, path) } as Operation;
    }
    const { hex } = MALFORMED_FIELDS.parse(fieldsJson, path);
    if (isNewer(hex) && isWellFormed(hex)) {
      return OPERATION.parse(OPERATION.read(new ByteReader(parseHex(hex))), path);
    }
    checkRule(!isWellFormed(hex), `${path} is "malformed", but hex is a well-formed operation`);
    return { kind, hex };
  },
  encode(operation) {
    if (operation.kind === "malformed") {
      return operation.hex;
    }
    const fields: Codec<unknown> = LAYOUTS[operation.kind].fields;
    const code = KIND.encode(operation.kind);
    return (code + fields.encode(operation)).padEnd(2 * BYTE_COUNT, "0");
  },
  read(reader) {
    const hex = reader.readHex(BYTE_COUNT);
    if (!isWellFormed(hex)) {
      return { kind: "malformed", hex };
    }
    const operationReader = new ByteReader(parseHex(hex));
    const kind = KIND.read(operationReader) as Kind;
    if (kind === "cancel" && !isNewer(hex)) {
      return { kind };
    }
    return {
      kind: kind === "transfer_with_deadline" ? "transfer" : kind,
      ...(LAYOUTS[kind].fields.read(operationReader) as object),
    };
  },
};
