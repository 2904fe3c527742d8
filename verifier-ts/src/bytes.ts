import { checkRule } from "./errors.js";

/** Bytes as lowercase hexadecimal digits. Strings concatenate and compare by value. */
export type Hex = string;

export function formatHex(bytes: Uint8Array): Hex {
  let hex = "";
  for (const byte of bytes) {
    hex += byte.toString(16).padStart(2, "0");
  }
  return hex;
}

export function parseHex(hex: Hex): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(hex.length / 2);
  for (let index = 0; index < bytes.length; index++) {
    bytes[index] = Number.parseInt(hex.slice(2 * index, 2 * index + 2), 16);
  }
  return bytes;
}

/** Big-endian, two's complement. */
export function encodeInteger(value: bigint | number, byteCount: number): Hex {
  return BigInt.asUintN(8 * byteCount, BigInt(value))
    .toString(16)
    .padStart(2 * byteCount, "0");
}

export class ByteReader {
  #remaining: Uint8Array;

  constructor(bytes: Uint8Array) {
    this.#remaining = bytes;
  }

  get remainingCount(): number {
    return this.#remaining.length;
  }

  readHex(byteCount: number): Hex {
    checkRule(byteCount <= this.remainingCount, "the encoding is truncated");
    const hex = formatHex(this.#remaining.subarray(0, byteCount));
    this.#remaining = this.#remaining.subarray(byteCount);
    return hex;
  }

  readUnsigned(byteCount: number): bigint {
    return BigInt(`0x${this.readHex(byteCount)}`);
  }

  readSigned(byteCount: number): bigint {
    return BigInt.asIntN(8 * byteCount, this.readUnsigned(byteCount));
  }
}

export async function computeDigest(data: Hex, algorithm = "SHA-256"): Promise<Hex> {
  return formatHex(new Uint8Array(await crypto.subtle.digest(algorithm, parseHex(data))));
}
