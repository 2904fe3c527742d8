import { ByteReader, type Hex, parseHex } from "./bytes.js";
import {
  ACCOUNT,
  type Codec,
  CURRENCY,
  defineEnumeration,
  defineFixedBytes,
  defineStructure,
  GATEWAY,
  I64,
  KEY,
  parseObject,
  UUID,
  type Value,
} from "./codec.js";
import { checkRule } from "./errors.js";

const BYTE_COUNT = 41;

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
  cancel: { fields: defineStructure({}), byteCount: 0 },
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
};

type Kind = keyof typeof LAYOUTS;
export type Operation =
  | { [K in Kind]: { kind: K } & Value<(typeof LAYOUTS)[K]["fields"]> }[Kind]
  | { kind: "malformed"; hex: Hex };

const KINDS = Object.keys(LAYOUTS) as Kind[];
const KIND = defineEnumeration(["malformed", ...KINDS]);
const MALFORMED_FIELDS = defineStructure({ hex: defineFixedBytes(BYTE_COUNT) });

function isWellFormed(hex: Hex): boolean {
  const layout = Object.values(LAYOUTS)[Number.parseInt(hex.slice(0, 2), 16) - 1];
  return layout !== undefined && /^0*$/.test(hex.slice(2 + 2 * layout.byteCount));
}

export const OPERATION: Codec<Operation> = {
  parse(json, path) {
    const { kind: kindJson, ...fieldsJson } = parseObject(json, path);
    const kind = KIND.parse(kindJson, `${path}.kind`);
    if (kind !== "malformed") {
      return { kind, ...LAYOUTS[kind].fields.parse(fieldsJson, path) } as Operation;
    }
    const { hex } = MALFORMED_FIELDS.parse(fieldsJson, path);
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
    return { kind, ...(LAYOUTS[kind].fields.read(operationReader) as object) };
  },
};
