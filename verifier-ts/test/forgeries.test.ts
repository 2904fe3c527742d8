// ForgedDocumentTest shows that the Java verifier makes no false claim about a forged document.
// This verifier must make exactly the same claims.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { verifyDocument, verifyGenesis } from "../src/index.js";
import { createInvalidVerdict } from "../src/verdict.js";
import { listClaims, readVector, startJava } from "./fixtures.js";

const GENERATOR = "protocol/src/test/java/org/zinnia/protocol/vectors/Forgeries.java";
const COUNT_PER_CLASS = 1500;

test("both verifiers make the same claims about forged documents", async (context) => {
  const genesis = await verifyGenesis(readVector("genesis.json"));
  const anchor = await verifyGenesis(readVector("trust-anchor.json"));
  const java = startJava(context, GENERATOR, `${COUNT_PER_CLASS}`);
  const results: string[] = [];
  for await (const line of createInterface(java.stdout)) {
    const { has_anchor, document, claims } = JSON.parse(line);
    const text = JSON.stringify(document);
    const ownClaims = await verifyDocument(has_anchor ? anchor : genesis, Buffer.from(text)).then(
      listClaims,
      (error) => createInvalidVerdict(error) && null,
    );
    assert.deepEqual(ownClaims, claims, text);
    results.push(JSON.stringify(claims));
  }
  assert.equal(results.length, 2 * COUNT_PER_CLASS);
  for (const claim of [
    '"FINAL"',
    '"SAVED"',
    "CLOSED_EPOCH",
    "REVERTED",
    "UNUSABLE",
    "STILL_USABLE",
    "UNCONFIRMED",
    '"unconfirmed":[{',
  ]) {
    assert.ok(
      results.some((result) => result.includes(claim)),
      claim,
    );
  }
});
