// The "Records file" section of docs/formats.md.

import { formatHex } from "./bytes.js";
import { addEpoch, type Chain, getNewestEpoch, mergeChains, truncateChain } from "./chain.js";
import { decodeToJson } from "./codec.js";
import { verifyEpochRecord } from "./epochs.js";
import { checkRule, InvalidDocumentError, MissingRecordsError } from "./errors.js";
import { MAX_DOCUMENT_BYTES } from "./json.js";
import { EPOCH_RECORD } from "./structures.js";

const HEADER = "zinnia-epoch-records 1\n";

/** Reads exact byte counts from a stream, and holds one chunk at a time. */
class StreamReader {
  readonly #reader: ReadableStreamDefaultReader<Uint8Array>;
  #chunk: Uint8Array = new Uint8Array();

  constructor(stream: ReadableStream<Uint8Array>) {
    this.#reader = stream.getReader();
  }

  async isAtEnd(): Promise<boolean> {
    while (this.#chunk.length === 0) {
      const { done, value } = await this.#reader.read();
      if (done) {
        return true;
      }
      this.#chunk = value;
    }
    return false;
  }

  async readBytes(byteCount: number): Promise<Uint8Array> {
    const bytes = new Uint8Array(byteCount);
    for (let offset = 0; offset < byteCount; ) {
      checkRule(!(await this.isAtEnd()), "it is truncated");
      const part = this.#chunk.subarray(0, byteCount - offset);
      bytes.set(part, offset);
      offset += part.length;
      this.#chunk = this.#chunk.subarray(part.length);
    }
    return bytes;
  }

  async readUnsigned(): Promise<number> {
    return new DataView((await this.readBytes(4)).buffer).getUint32(0);
  }
}

async function readChain(trustedChain: Chain, reader: StreamReader): Promise<Chain> {
  const header = new TextDecoder().decode(await reader.readBytes(HEADER.length));
  checkRule(header === HEADER, "it is not a records file");
  const chainId = formatHex(await reader.readBytes(32));
  checkRule(chainId === trustedChain.id, `it is of chain ${chainId}`);
  const recordCount = await reader.readUnsigned();
  checkRule(recordCount >= trustedChain.firstEpoch, `it ends at epoch ${recordCount}`);
  const chain = truncateChain(trustedChain, 0);
  while (getNewestEpoch(chain) < recordCount) {
    const length = await reader.readUnsigned();
    checkRule(length <= MAX_DOCUMENT_BYTES, `a record has ${length} bytes`);
    const json = decodeToJson(EPOCH_RECORD, await reader.readBytes(length));
    addEpoch(chain, await verifyEpochRecord(chain, EPOCH_RECORD.parse(json, "$")));
  }
  checkRule(await reader.isAtEnd(), "it has trailing bytes");
  return chain;
}

/**
 * Returns `trustedChain` with the epochs of an untrusted records file. Throws `MissingRecordsError`
 * if the file is invalid or contradicts `trustedChain`, because that says nothing about a document.
 */
export async function mergeRecordsFile(
  trustedChain: Chain,
  stream: ReadableStream<Uint8Array>,
): Promise<Chain> {
  let cause = "the records file is unusable";
  try {
    const chain = await readChain(trustedChain, new StreamReader(stream));
    cause =
      "the trust anchor contradicts the valid epoch records. Do not use it before you have compared its fingerprint with other banks";
    return mergeChains(trustedChain, chain);
  } catch (error) {
    throw error instanceof InvalidDocumentError
      ? new MissingRecordsError(`${cause}: ${error.message}`)
      : error;
  }
}
