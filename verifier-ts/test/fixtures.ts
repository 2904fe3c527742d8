import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";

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

export const VECTORS: Vector[] = JSON.parse(readVector("index.json").toString());
