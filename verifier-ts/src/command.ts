#!/usr/bin/env node
import { readFile, stat } from "node:fs/promises";
import { parseArgs } from "node:util";
import { checkDocumentSize } from "./json.js";
import { createInvalidVerdict, createVerdict } from "./verdict.js";

const USAGE = `Usage: zinnia-verify FILE --genesis FILE [--json]

Verifies a receipt, evidence or a reversal proof offline, trusting only the genesis file.
Exit code: 0 valid, 1 invalid, 2 usage error or unreadable file.

Example: zinnia-verify receipt.json --genesis genesis.json`;

async function readDocument(file: string): Promise<Uint8Array> {
  checkDocumentSize((await stat(file)).size);
  return readFile(file);
}

async function runCommand(): Promise<number> {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      genesis: { type: "string" },
      json: { type: "boolean" },
      help: { type: "boolean", short: "h" },
    },
  });
  if (values.help) {
    console.log(USAGE);
    return 0;
  }
  const [file, ...extraFiles] = positionals;
  if (file === undefined || extraFiles.length > 0 || values.genesis === undefined) {
    throw new Error(`expected one FILE and --genesis\n${USAGE}`);
  }
  const verdict = await Promise.all([readDocument(values.genesis), readDocument(file)]).then(
    (files) => createVerdict(...files),
    createInvalidVerdict,
  );
  console.log(
    values.json ? JSON.stringify(verdict) : [verdict.headline, ...verdict.details].join("\n"),
  );
  return verdict.verdict === "valid" ? 0 : 1;
}

process.exitCode = await runCommand().catch((error: Error) => {
  console.error(`zinnia-verify: ${error.message}`);
  return 2;
});
