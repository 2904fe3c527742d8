import assert from "node:assert/strict";
import { test } from "node:test";
import { parseHex } from "../src/bytes.js";
import { type Codec, decodeToJson } from "../src/codec.js";
import { ENTRY_CONTENT } from "../src/content.js";
import { InvalidDocumentError } from "../src/errors.js";
import { OPERATION } from "../src/operation.js";
import * as structures from "../src/structures.js";
import { createVerdict } from "../src/verdict.js";
import { COMPACT_VECTORS, readVector, VECTORS } from "./fixtures.js";

for (const vector of VECTORS) {
  test(`${vector.file} is ${vector.verdict}`, async () => {
    const verdict = await createVerdict(readVector("genesis.json"), readVector(vector.file));
    assert.equal(verdict.verdict, vector.verdict, verdict.details.join("\n"));
    assert.deepEqual(verdict.result, vector.result);
  });
}

/** Chunks of seven bytes split every field of the file. */
function createStream(bytes: Uint8Array): ReadableStream<Uint8Array> {
  let offset = 0;
  return new ReadableStream({
    pull(controller) {
      controller.enqueue(bytes.slice(offset, offset + 7));
      offset += 7;
      if (offset >= bytes.length) {
        controller.close();
      }
    },
  });
}

for (const { file, genesis, records, fingerprint, verdict, result } of COMPACT_VECTORS) {
  test(`${file} is ${verdict} with ${genesis}, records=${records} and fingerprint=${fingerprint}`, async () => {
    const stream = records === null ? undefined : createStream(readVector(records));
    const actual = await createVerdict(readVector(genesis), readVector(file), {
      records: stream,
      fingerprint: fingerprint ?? undefined,
    });
    assert.equal(actual.verdict, verdict, actual.details.join("\n"));
    assert.deepEqual({ ...actual.result, ...result }, { ...actual.result });
  });
}

test("gives no verdict with a damaged records file", async () => {
  const content = readVector("compact/epochs.records");
  const changed = Buffer.from(content);
  changed.writeUInt8(changed.readUInt8(200) ^ 1, 200);
  for (const damaged of [
    content.subarray(0, -1),
    Buffer.concat([content, Buffer.of(0)]),
    changed,
    readVector("genesis.json"),
  ]) {
    const { verdict, details } = await createVerdict(
      readVector("genesis.json"),
      readVector("compact/receipt.json"),
      { records: createStream(damaged) },
    );
    assert.equal(verdict, "needs_records");
    assert.match(details.join(), /the records file is unusable/);
  }
});

const ENCODINGS = JSON.parse(readVector("encodings.json").toString());
const VECTOR_NAMES: [Codec<unknown>, string[]][] = [
  [
    OPERATION,
    [
      "cancel",
      "register_gateway",
      "revoke_gateway",
      "open_account",
      "rotate_admin_key",
      "prove_admin_key",
      "approve_funding_account",
      "transfer_with_deadline",
      "limit_gateway",
      "approve_suspension",
      "approve_credit_limit",
      "approve_deadlines",
      "claim",
      "reservation",
      "cancel_with_key_hash",
      "import",
      "complete_import",
      "approve_retention",
      "approve_account_limit",
      "malformed",
    ],
  ],
  [structures.STATEMENT, Object.keys(ENCODINGS).filter((name) => name.endsWith("_statement"))],
  [structures.BLOCK_HEADER, ["genesis_header", "header", "header_with_horizon"]],
  [ENTRY_CONTENT, ["applied_result_leaf", "payment_result_leaf"]],
  [structures.BLOCK_ID, ["history_leaf"]],
  [structures.RECEIPT, ["receipt"]],
  [structures.PROOF, ["proof"]],
  [structures.GENESIS, ["genesis", "genesis_with_retention"]],
  [structures.MEMBER, ["member"]],
  [structures.REPORT_BODY, ["report_body"]],
  [structures.COMMITTEE_CHANGE, ["committee_change", "committee_change_of_banks"]],
  [structures.WAIVER, ["waiver"]],
  [structures.DECISION, ["decision"]],
];

for (const [codec, names] of VECTOR_NAMES) {
  for (const name of names) {
    test(`encodes and decodes ${name}`, () => {
      const { value, encoding } = ENCODINGS[name];
      assert.equal(codec.encode(codec.parse(value, name)), encoding);
      assert.deepEqual(decodeToJson(codec, parseHex(encoding)), value);
      assert.throws(() => decodeToJson(codec, parseHex(`${encoding}00`)), /trailing bytes/);
      assert.throws(
        () => decodeToJson(codec, parseHex(encoding.slice(0, -2))),
        InvalidDocumentError,
      );
    });
  }
}

test("accepts the malformed spelling of a cancel only with a key hash", () => {
  const { encoding } = ENCODINGS.cancel_with_key_hash;
  const parseOperation = (json: object) => OPERATION.parse(json, "operation");
  assert.equal(OPERATION.encode(parseOperation({ kind: "malformed", hex: encoding })), encoding);
  assert.throws(
    () => parseOperation({ kind: "malformed", hex: ENCODINGS.cancel.encoding }),
    /well-formed/,
  );
  assert.throws(
    () => parseOperation({ kind: "cancel", key_hash: "00000000-0000-0000-0000-000000000000" }),
    /must not be zero/,
  );
});
