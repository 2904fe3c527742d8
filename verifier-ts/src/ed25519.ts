// Ed25519 verification by the exact rule of docs/formats.md. WebCrypto cannot check the order of a
// key, and its implementations differ on small-order R. All inputs are public, so nothing here is
// constant-time. The formulas are those of RFC 8032, section 5.1.

import { computeDigest, formatHex, type Hex, parseHex } from "./bytes.js";

/** Extended coordinates X, Y, Z, T, each in the open interval (-P, P). */
type Point = readonly [bigint, bigint, bigint, bigint];

const P = 2n ** 255n - 19n;
const L = 2n ** 252n + 27742317777372353535851937790883648493n;
const D = reduceModP(-121665n * computePower(121666n, P - 2n));
const SQRT_MINUS_ONE = computePower(2n, (P - 1n) / 4n);
const IDENTITY: Point = [0n, 1n, 1n, 0n];
const BASE = decodePoint("58".padEnd(64, "6")) as Point;

function reduceModP(value: bigint): bigint {
  return ((value % P) + P) % P;
}

function computePower(base: bigint, exponent: bigint): bigint {
  let result = 1n;
  for (const bit of exponent.toString(2)) {
    result = (result * result * (bit === "1" ? base : 1n)) % P;
  }
  return result;
}

function decodeLittleEndian(hex: Hex): bigint {
  return BigInt(`0x${formatHex(parseHex(hex).reverse())}`);
}

/** Returns null unless `hex` is the canonical encoding of a point. */
function decodePoint(hex: Hex): Point | null {
  const encoding = decodeLittleEndian(hex);
  const sign = encoding >> 255n;
  const y = BigInt.asUintN(255, encoding);
  const xSquared = reduceModP((y * y - 1n) * computePower((D * y * y + 1n) % P, P - 2n));
  let x = computePower(xSquared, (P + 3n) / 8n);
  if ((x * x) % P !== xSquared) {
    x = (x * SQRT_MINUS_ONE) % P;
  }
  if (y >= P || (x * x) % P !== xSquared || (x === 0n && sign === 1n)) {
    return null;
  }
  if (x % 2n !== sign) {
    x = P - x;
  }
  return [x, y, 1n, (x * y) % P];
}

/** Returns the encoding as a little-endian integer. */
function encodePoint([x, y, z]: Point): bigint {
  const inverse = computePower(z, P - 2n);
  return reduceModP(y * inverse) | ((reduceModP(x * inverse) % 2n) << 255n);
}

/** The formula is complete, so it also doubles a point. */
function addPoints([x1, y1, z1, t1]: Point, [x2, y2, z2, t2]: Point): Point {
  const a = ((y1 - x1) * (y2 - x2)) % P;
  const b = ((y1 + x1) * (y2 + x2)) % P;
  const c = (2n * D * t1 * t2) % P;
  const d = (2n * z1 * z2) % P;
  const [e, f, g, h] = [b - a, d - c, d + c, b + a];
  return [(e * f) % P, (g * h) % P, (f * g) % P, (e * h) % P];
}

/** Returns [s]B - [k]A. */
function combinePoints(s: bigint, k: bigint, [x, y, z, t]: Point): Point {
  const negatedKey: Point = [-x, y, z, -t];
  const addends = [null, BASE, negatedKey, addPoints(BASE, negatedKey)];
  let sum = IDENTITY;
  for (let bit = 252n; bit >= 0n; bit--) {
    sum = addPoints(sum, sum);
    const addend = addends[Number(((s >> bit) & 1n) + 2n * ((k >> bit) & 1n))];
    if (addend) {
      sum = addPoints(sum, addend);
    }
  }
  return sum;
}

function decodeKey(key: Hex): Point | null {
  const point = decodePoint(key);
  const identity = encodePoint(IDENTITY);
  const hasOrderL =
    point !== null &&
    encodePoint(point) !== identity &&
    encodePoint(combinePoints(0n, L, point)) === identity;
  return hasOrderL ? point : null;
}

/** Caches its results, because the proofs of one incident repeat keys and signatures. */
export class SignatureVerifier {
  readonly #keys = new Map<Hex, Point | null>();
  readonly #validInputs = new Set<Hex>();

  isValidKey(key: Hex): boolean {
    return decodeKey(key) !== null;
  }

  /** Returns false if `key` is not the canonical encoding of a point of order L. */
  async isValidSignature(key: Hex, message: Hex, signature: Hex): Promise<boolean> {
    const input = signature + key + message;
    if (this.#validInputs.has(input)) {
      return true;
    }
    const point = this.#keys.get(key) ?? decodeKey(key);
    this.#keys.set(key, point);
    const r = signature.slice(0, 64);
    const s = decodeLittleEndian(signature.slice(64));
    if (point === null || s >= L) {
      return false;
    }
    const k = decodeLittleEndian(await computeDigest(r + key + message, "SHA-512")) % L;
    if (encodePoint(combinePoints(s, k, point)) !== decodeLittleEndian(r)) {
      return false;
    }
    this.#validInputs.add(input);
    return true;
  }
}
