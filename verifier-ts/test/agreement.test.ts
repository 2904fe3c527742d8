// The Java verifier and this one must give the same verdict and make the same claims for every input.

import assert from "node:assert/strict";

import { readdirSync, readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { type TestContext, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { type Chain, verifyDocument, verifyGenesis } from "../src/index.js";
import { createInvalidVerdict } from "../src/verdict.js";
import {
  listClaims,
  resolveRepositoryPath,
  resolveVectorPath,
  startJava,
  VECTORS,
} from "./fixtures.js";
import { listMutations } from "./mutations.js";

/** Returns the claims of a valid document. */
type Verifier = (chain: Chain, bytes: Uint8Array) => Promise<object>;

const NO_CLAIMS = {
  finality: null,
  disposition: null,
  culprits: { confirmed: [], unconfirmed: [] },
};

/** Returns a function that gives the verdict of both verifiers, as [Java, TypeScript]. */
async function startVerifiers(context: TestContext, genesisFile: string, verify: Verifier) {
  const chain = await verifyGenesis(readFileSync(genesisFile));
  const java = startJava(context, "verifier-ts/test/PrintVerdicts.java", genesisFile);
  const javaVerdicts = createInterface(java.stdout)[Symbol.asyncIterator]();
  return async (bytes: Uint8Array): Promise<[string, string]> => {
    java.stdin.write(`${Buffer.from(bytes).toString("base64")}\n`);
    const result = await verify(chain, bytes).catch((error) => createInvalidVerdict(error).verdict);
    const javaResult: string = (await javaVerdicts.next()).value;
    const verdict = typeof result === "string" ? result : "valid";
    const isEqual = javaResult !== "invalid" && isDeepStrictEqual(JSON.parse(javaResult), result);
    return [isEqual ? verdict : javaResult, verdict];
  };
}

async function checkAgreement(
  context: TestContext,
  genesisFile: string,
  expectedVerdicts: Map<string, string>,
  verify: Verifier = (chain, bytes) => verifyDocument(chain, bytes).then(listClaims),
  minimumInvalidCount = 1000,
): Promise<void> {
  const getVerdicts = await startVerifiers(context, genesisFile, verify);
  const disagreements = [];
  const counts = { valid: 0, invalid: 0 };
  for (const [file, expected] of expectedVerdicts) {
    const document = readFileSync(file);
    assert.deepEqual(await getVerdicts(document), [expected, expected], file);
    for (const [description, bytes] of expected === "valid" ? listMutations(document) : []) {
      const [javaVerdict, verdict] = await getVerdicts(bytes);
      counts[verdict as keyof typeof counts]++;
      if (javaVerdict !== verdict) {
        disagreements.push(`${file}, ${description}: Java says ${javaVerdict}`);
      }
    }
  }
  context.diagnostic(`tampered copies: ${JSON.stringify(counts)}`);
  assert.deepEqual(disagreements, []);
  assert.ok(counts.valid > 0 && counts.invalid > minimumInvalidCount);
}

test("both verifiers agree on the test vectors and on tampered copies", (context) =>
  checkAgreement(
    context,
    resolveVectorPath("genesis.json"),
    new Map(VECTORS.map(({ file, verdict }) => [resolveVectorPath(file), verdict])),
  ));

test("both verifiers agree on files from a fork of a real cluster and on tampered copies", (context) => {
  const directory = resolveRepositoryPath("verifier-ts/test/fork/");
  const files = readdirSync(directory).filter((file) => file !== "genesis.json");
  return checkAgreement(
    context,
    `${directory}genesis.json`,
    new Map(files.map((file) => [directory + file, "valid"])),
  );
});

test("both verifiers agree on tampered copies of a genesis file and of a trust anchor", (context) =>
  checkAgreement(
    context,
    resolveVectorPath("genesis.json"),
    new Map(
      ["genesis.json", "trust-anchor.json"].map((file) => [resolveVectorPath(file), "valid"]),
    ),
    (_, bytes) => verifyGenesis(bytes).then(() => NO_CLAIMS),
    200,
  ));
