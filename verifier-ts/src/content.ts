// The EntryContent of docs/formats.md, which has either a sequence number or a payment id.

import { ByteReader, type Hex, parseHex } from "./bytes.js";
import {
  type Codec,
  defineFixedBytes,
  defineStructure,
  GATEWAY,
  I64,
  parseObject,
  type Value,
} from "./codec.js";
import { checkRule } from "./errors.js";
import { OPERATION } from "./operation.js";

const SEQUENCE_CONTENT = defineStructure({
  gateway_id: GATEWAY,
  sequence: I64,
  operation: OPERATION,
});
const PAYMENT_CONTENT = defineStructure({
  gateway_id: GATEWAY,
  id: defineFixedBytes(16),
  operation: OPERATION,
});

export type EntryContent = Value<typeof SEQUENCE_CONTENT> | Value<typeof PAYMENT_CONTENT>;

/** The highest bit of the encoding marks a payment id. */
function hasMark(hex: Hex): boolean {
  return Number.parseInt(hex.charAt(0), 16) >= 8;
}

function invertMark(hex: Hex): Hex {
  return (Number.parseInt(hex.charAt(0), 16) ^ 8).toString(16) + hex.slice(1);
}

export const ENTRY_CONTENT: Codec<EntryContent> = {
  parse(json, path) {
    const hasId = Object.hasOwn(parseObject(json, path), "id");
    const content = (hasId ? PAYMENT_CONTENT : SEQUENCE_CONTENT).parse(json, path);
    checkRule(
      !hasMark(GATEWAY.encode(content.gateway_id)),
      `${path}.gateway_id must have a bank below 2048`,
    );
    checkRule(
      !("id" in content && content.id.startsWith("0".repeat(16))),
      `${path}.id must not start with 8 zero bytes`,
    );
    return content;
  },
  encode: (content) =>
    "id" in content
      ? invertMark(PAYMENT_CONTENT.encode(content))
      : SEQUENCE_CONTENT.encode(content),
  read(reader) {
    const gateway = reader.readHex(4);
    return hasMark(gateway)
      ? PAYMENT_CONTENT.read(new ByteReader(parseHex(invertMark(gateway) + reader.readHex(57))))
      : SEQUENCE_CONTENT.read(new ByteReader(parseHex(gateway + reader.readHex(49))));
  },
};

/** Returns what executes once: a payment id of a bank, or a sequence number of a gateway. */
export function getEntryKey(content: EntryContent): string {
  return "id" in content
    ? `${content.gateway_id.split(":")[0]}/${content.id}`
    : `${content.gateway_id}/${content.sequence}`;
}
