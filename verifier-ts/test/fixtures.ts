import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import type { VerifiedDocument } from "../src/index.js";

export interface Vector {
  file: string;
  verdict: string;
  result?: object;
}

export function resolveRepositoryPath(path: string): string {
  return fileURLToPath(new URL(`../../../${path}`, import.meta.url));
}

export function resolveVectorPath(file: string): string {
  return resolveRepositoryPath(`test-vectors/${file}`);
}

export function readVector(file: string): Buffer {
  return readFileSync(resolveVectorPath(file));
}

/** Runs a Java source file with the product's libraries, until the end of the test at most. */
export function startJava(context: TestContext, sourceFile: string, argument: string) {
  const java = spawn(
    "bash",
    ["-c", 'source bin/launcher.sh && exec_java "$0" "$1"', sourceFile, argument],
    { cwd: resolveRepositoryPath(""), stdio: ["pipe", "pipe", "inherit"] },
  );
  context.after(() => java.kill());
  return java;
}

export interface CompactVector extends Vector {
  genesis: string;
  records: string | null;
  fingerprint: string | null;
}

export const COMPACT_VECTORS: CompactVector[] = JSON.parse(
  readVector("compact/index.json").toString(),
);

export const VECTORS: Vector[] = JSON.parse(readVector("index.json").toString());

/** Returns the fields of the Java class `Verdict`, without its findings. */
export function listClaims(document: VerifiedDocument): object {
  if (document.type === "receipt") {
    return {
      finality: document.finality,
      disposition: null,
      culprits: { confirmed: [], unconfirmed: [] },
    };
  }
  if (document.type === "unused_sequence") {
    return {
      finality: null,
      disposition: null,
      culprits: { confirmed: [], unconfirmed: [] },
      sequence_status: document.status,
    };
  }
  const isReversal = document.type === "reversal";
  return {
    finality: isReversal ? (document.current?.finality ?? null) : null,
    disposition: isReversal ? document.disposition : null,
    culprits: { confirmed: document.culprits, unconfirmed: document.unconfirmedCulprits },
  };
}
