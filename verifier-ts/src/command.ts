#!/usr/bin/env node
import { existsSync, openAsBlob } from "node:fs";
import { open, readFile, stat } from "node:fs/promises";
import { Readable } from "node:stream";
import { parseArgs } from "node:util";
import { readDocument } from "./documents.js";
import { createVerdict } from "./verdict.js";

const USAGE = `Usage: zinnia-verify FILE --genesis FILE [--records FILE] [--fingerprint HEX] [--json]

Verifies a receipt, evidence, a reversal proof or a proof of an unused number offline,
trusting only the genesis file or trust anchor. --records takes the file of 'zinnia trust records';
the default is the --genesis name plus .records, if it exists. An anchor or a document after
epoch 8 needs that file, unless both are of one epoch and --fingerprint states the anchor's
fingerprint. An anchor with another fingerprint is refused.
Exit code: 0 valid, 1 invalid, 2 usage error, unreadable file or another type of document,
3 no verdict without a records file or a fingerprint.

Example: zinnia-verify receipt.json --genesis genesis.json`;

const EXIT_CODES = { valid: 0, invalid: 1, unsupported: 2, needs_records: 3 };

async function readPath(path: string): Promise<Uint8Array> {
  // A pipe has no size, which `openAsBlob` needs.
  const isFile = (await stat(path)).isFile();
  return readDocument(isFile ? await openAsBlob(path) : new Blob([await readFile(path)]));
}

async function openStream(path: string): Promise<ReadableStream<Uint8Array>> {
  return Readable.toWeb((await open(path)).createReadStream()) as ReadableStream<Uint8Array>;
}

async function runCommand(): Promise<number> {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      genesis: { type: "string" },
      records: { type: "string" },
      fingerprint: { type: "string" },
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
  const { genesis, fingerprint } = values;
  if (fingerprint !== undefined && !/^[0-9a-f]{64}$/i.test(fingerprint)) {
    throw new Error(`--fingerprint=${fingerprint} is not 64 hexadecimal digits`);
  }
  const recordsPath = values.records ?? [`${genesis}.records`].find(existsSync);
  const records = recordsPath === undefined ? undefined : await openStream(recordsPath);
  const verdict = await createVerdict(readPath(genesis), readPath(file), { records, fingerprint });
  console.log(
    values.json ? JSON.stringify(verdict) : [verdict.headline, ...verdict.details].join("\n"),
  );
  return EXIT_CODES[verdict.verdict];
}

process.exitCode = await runCommand().catch((error: Error) => {
  console.error(`zinnia-verify: ${error.message}`);
  return 2;
});
