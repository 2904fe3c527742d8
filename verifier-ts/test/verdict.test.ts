import assert from "node:assert/strict";
import { test } from "node:test";
import { createVerdict } from "../src/verdict.js";
import { readVector } from "./fixtures.js";

for (const sequence of ["\\n", '\\"', "\\\\"]) {
  test(`a string of six million escapes ${sequence} gets the verdict invalid, as in Java`, async () => {
    const document = Buffer.from(`{"type":"${sequence.repeat(6_000_000)}"}`);
    const { verdict } = await createVerdict(readVector("genesis.json"), document);
    assert.equal(verdict, "invalid");
  });
}

test("finds a duplicate key behind escaped quotes and backslashes", async () => {
  const document = Buffer.from(String.raw`{"a\\":"\"","b\"":"\\","b\u0022":1}`);
  const { details } = await createVerdict(readVector("genesis.json"), document);
  assert.match(details.join(), /occurs twice/);
});

test("gives no verdict on a type that only the Java verifier reads", async () => {
  for (const document of [
    Buffer.from("zinnia-incident-bundle 1\n\0"),
    readVector("genesis.json"),
  ]) {
    assert.equal(
      (await createVerdict(readVector("genesis.json"), document)).verdict,
      "unsupported",
    );
  }
});

test("names swapped files instead of calling the document invalid", async () => {
  const { verdict, headline } = await createVerdict(
    readVector("compact/receipt.json"),
    readVector("genesis.json"),
  );
  assert.equal(verdict, "unsupported");
  assert.match(headline, /swapped/);
});

test("a trust anchor that closes a receipt's epoch ends its finality", async () => {
  const { result } = await createVerdict(
    readVector("trust-anchor.json"),
    readVector("valid/receipt-final.json"),
  );
  assert.deepEqual(result, { outcome: "APPLIED", finality: "CERTIFIED_IN_CLOSED_EPOCH" });
});

test("rejects a trust anchor with a changed address or an invalid approval", async () => {
  for (const pattern of [
    /"peer_address": "/,
    /(?<="approvals": \[\s*\{\s*"bank": 0,\s*"signature": ")./,
  ]) {
    const anchor = readVector("trust-anchor.json")
      .toString()
      .replace(pattern, (text) => (text.length > 1 ? `${text}x` : text === "0" ? "1" : "0"));
    const { details } = await createVerdict(
      Buffer.from(anchor),
      readVector("valid/receipt-final.json"),
    );
    assert.match(details.join(), /addresses differs|admin signature of bank 0/);
  }
});

test("a receipt's verdict has its currency and its time", async () => {
  const { details } = await createVerdict(
    readVector("genesis.json"),
    readVector("valid/receipt-final.json"),
  );
  assert.match(details.join("\n"), /dated \d{4}-.*The amount is \d+ minor units of [A-Z]{3}\./s);
});
