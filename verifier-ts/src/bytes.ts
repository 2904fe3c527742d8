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

export async function computeDigest(data: Hex, algorithm = "SHA-256"): Promise<Hex> {
  return formatHex(new Uint8Array(await crypto.subtle.digest(algorithm, parseHex(data))));
}
