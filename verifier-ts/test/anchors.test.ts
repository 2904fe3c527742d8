// `zinnia verify` and this verifier get the same files and options, with compact trust anchors.

import assert from "node:assert/strict";
import { copyFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { type TestContext, test } from "node:test";
import { createVerdict } from "../src/index.js";
import { COMPACT_VECTORS, readVector, resolveVectorPath, startJava } from "./fixtures.js";
import { listMutations } from "./mutations.js";

const VERDICTS: Record<string, string> = { 0: "valid", 1: "invalid", 3: "needs_records" };

interface Options {
  readonly records: string | null;
  readonly fingerprint: string | null;
}

/** Returns a function that gives the verdict and the claim, and fails unless both verifiers agree. */
function startVerifiers(context: TestContext) {
  const directory = mkdtempSync(join(tmpdir(), "zinnia-anchors-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const [anchorFile, documentFile] = [join(directory, "anchor"), join(directory, "document")];
  const java = startJava(context, "verifier-ts/test/RunCommands.java", "");
  const javaLines = createInterface(java.stdout)[Symbol.asyncIterator]();
  return async (anchor: Uint8Array, document: Uint8Array, options: Options, label: string) => {
    const { records, fingerprint } = options;
    writeFileSync(anchorFile, anchor);
    writeFileSync(documentFile, document);
    rmSync(`${anchorFile}.records`, { force: true });
    if (records !== null) {
      copyFileSync(resolveVectorPath(records), `${anchorFile}.records`);
    }
    const command = ["verify", documentFile, "--json", "--genesis", anchorFile];
    java.stdin.write(
      `${command.concat(fingerprint === null ? [] : ["--fingerprint", fingerprint]).join("\t")}\n`,
    );
    const { verdict, result } = await createVerdict(anchor, document, {
      records:
        records === null ? undefined : new Blob([new Uint8Array(readVector(records))]).stream(),
      fingerprint: fingerprint ?? undefined,
    });
    const { disposition, finality, culprits } = (result ?? {}) as Record<string, unknown>;
    const claim = `${verdict} ${disposition ?? finality ?? culprits}`;
    const line: string = (await javaLines.next()).value;
    const json = JSON.parse(line.slice(2));
    const banks = json.culprits?.map(({ bank }: { bank: number }) => bank);
    const javaClaim = `${VERDICTS[line.charAt(0)]} ${json.disposition ?? json.finality ?? banks}`;
    // `zinnia verify` reads more types of documents, and calls the wrong type invalid.
    assert.equal(javaClaim, claim.replace("unsupported", "invalid"), `${label}: ${line}`);
    return claim;
  };
}

test("both verifiers agree on every compact vector, with the default records file", async (context) => {
  const verify = startVerifiers(context);
  for (const vector of COMPACT_VECTORS) {
    const label = JSON.stringify(vector);
    const claim = await verify(readVector(vector.genesis), readVector(vector.file), vector, label);
    assert.ok(claim.startsWith(vector.verdict), label);
  }
});

test("no altered field of a compact anchor changes what a document proves", async (context) => {
  const verify = startVerifiers(context);
  const genesis = "compact/anchor-3.json";
  const evidence = readVector("compact/evidence-of-seated-key.json");
  const fingerprint = COMPACT_VECTORS.find((vector) => vector.genesis === genesis)?.fingerprint;
  assert.ok(fingerprint);
  const original = JSON.parse(readVector(genesis).toString());
  for (const options of [
    { records: null, fingerprint: null },
    { records: null, fingerprint },
    { records: "compact/epochs.records", fingerprint: null },
  ]) {
    const isConfirmed = options.records !== null || options.fingerprint !== null;
    assert.equal(
      await verify(readVector(genesis), evidence, options, genesis),
      isConfirmed ? "valid 3" : "needs_records undefined",
    );
    for (const [description, anchor] of listMutations(readVector(genesis))) {
      if ((await verify(anchor, evidence, options, description)).startsWith("valid")) {
        assert.ok(isConfirmed, description);
        assert.deepEqual(JSON.parse(new TextDecoder().decode(anchor)), original, description);
      }
    }
  }
});

test("no altered field of a document with omitted records changes its claim", async (context) => {
  const verify = startVerifiers(context);
  for (const name of ["receipt", "receipt-with-record", "evidence-of-seated-key"]) {
    const vector = COMPACT_VECTORS.find(({ file }) => file === `compact/${name}.json`);
    assert.ok(vector);
    const [anchor, original] = [readVector(vector.genesis), readVector(vector.file)];
    const expected = await verify(anchor, original, vector, name);
    for (const [description, document] of listMutations(original)) {
      const claim = await verify(anchor, document, vector, `${name}, ${description}`);
      assert.ok(claim === expected || !claim.startsWith("valid"), `${name}, ${description}`);
    }
  }
});
