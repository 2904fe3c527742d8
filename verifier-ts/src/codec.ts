// The types of the "Encoding" section of docs/formats.md.

import { ByteReader, encodeInteger, formatHex, type Hex, parseHex } from "./bytes.js";
import { checkRule } from "./errors.js";

export interface Codec<T> {
  /** Validates the JSON form. `path` locates the value in error messages. */
  parse(json: unknown, path: string): T;
  /** Returns the binary encoding of a value that `parse` returned. */
  encode(value: T): Hex;
  /** Converts the binary encoding to the JSON form, without validating it; see `decodeToJson`. */
  read(reader: ByteReader): unknown;
}

/** Returns the JSON form of `bytes`, which must be the one encoding of a valid value. */
export function decodeToJson<T>(codec: Codec<T>, bytes: Uint8Array): unknown {
  const json = codec.read(new ByteReader(bytes));
  checkRule(
    codec.encode(codec.parse(json, "$")) === formatHex(bytes),
    "the encoding is not canonical or has trailing bytes",
  );
  return json;
}

export type Value<C> = C extends Codec<infer T> ? T : never;

export function defineInteger(byteCount: number, minimum: number, maximum: number): Codec<number> {
  return {
    parse(json, path) {
      checkRule(
        typeof json === "number" && Number.isInteger(json) && json >= minimum && json <= maximum,
        `${path} must be a number from ${minimum} to ${maximum}`,
      );
      return json;
    },
    encode: (value) => encodeInteger(value, byteCount),
    read: (reader) =>
      Number(minimum < 0 ? reader.readSigned(byteCount) : reader.readUnsigned(byteCount)),
  };
}

function matchString(json: unknown, path: string, pattern: RegExp, expected: string): string {
  checkRule(typeof json === "string" && pattern.test(json), `${path} must be ${expected}`);
  return json;
}

function defineDecimal(byteCount: number, minimum: bigint, maximum: bigint): Codec<bigint> {
  const expected = `a decimal string from ${minimum} to ${maximum}`;
  return {
    parse(json, path) {
      const value = BigInt(matchString(json, path, /^(0|-?[1-9]\d{0,18})$/, expected));
      checkRule(value >= minimum && value <= maximum, `${path} must be ${expected}`);
      return value;
    },
    encode: (value) => encodeInteger(value, byteCount),
    read: (reader) => reader.readSigned(byteCount).toString(),
  };
}

export function defineFixedBytes(byteCount: number): Codec<Hex> {
  const pattern = new RegExp(`^[0-9a-f]{${2 * byteCount}}$`);
  const expected = `${2 * byteCount} lowercase hexadecimal digits`;
  return {
    parse: (json, path) => matchString(json, path, pattern, expected),
    encode: (value) => value,
    read: (reader) => reader.readHex(byteCount),
  };
}

export function defineSizedBytes(maxByteCount: number): Codec<Hex> {
  return {
    parse(json, path) {
      const hex = matchString(json, path, /^[0-9a-f]*$/, "lowercase hexadecimal digits");
      checkRule(
        hex.length % 2 === 0 && hex.length <= 2 * maxByteCount,
        `${path} must be at most ${maxByteCount} whole bytes`,
      );
      return hex;
    },
    encode: (value) => encodeInteger(value.length / 2, 4) + value,
    read: (reader) => reader.readHex(Number(reader.readUnsigned(4))),
  };
}

function encodeUtf8(text: string): Hex {
  return formatHex(new TextEncoder().encode(text));
}

function decodeUtf8(hex: Hex): string {
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(parseHex(hex));
}

export function defineString(maxByteCount: number): Codec<string> {
  return {
    parse(json, path) {
      checkRule(
        typeof json === "string" &&
          json.length <= maxByteCount &&
          json.isWellFormed() &&
          encodeUtf8(json).length <= 2 * maxByteCount,
        `${path} must be a string of at most ${maxByteCount} bytes of UTF-8`,
      );
      return json;
    },
    encode(value) {
      const hex = encodeUtf8(value);
      return encodeInteger(hex.length / 2, 4) + hex;
    },
    read: (reader) => decodeUtf8(reader.readHex(Number(reader.readUnsigned(4)))),
  };
}

/** The code of a value is its index in `values`. */
export function defineEnumeration<const T>(values: readonly T[]): Codec<T> {
  return {
    parse(json, path) {
      const value = values.find((candidate) => candidate === json);
      checkRule(value !== undefined, `${path} must be ${values.join(" or ")}`);
      return value;
    },
    encode: (value) => encodeInteger(values.indexOf(value), 1),
    read: (reader) => values[Number(reader.readUnsigned(1))],
  };
}

/** "bank:index", encoded in `byteCount` bytes whose low `indexBitCount` bits are the index. */
export function defineId(byteCount: number, indexBitCount: bigint): Codec<string> {
  const bankLimit = 1n << (BigInt(8 * byteCount) - indexBitCount);
  const indexLimit = 1n << indexBitCount;
  const expected = `"bank:index" with bank below ${bankLimit} and index below ${indexLimit}`;
  const splitId = (id: string) => id.split(":").map(BigInt) as [bigint, bigint];
  return {
    parse(json, path) {
      const id = matchString(json, path, /^(0|[1-9]\d{0,9}):(0|[1-9]\d{0,9})$/, expected);
      const [bank, index] = splitId(id);
      checkRule(bank < bankLimit && index < indexLimit, `${path} must be ${expected}`);
      return id;
    },
    encode(id) {
      const [bank, index] = splitId(id);
      return encodeInteger(bank * indexLimit + index, byteCount);
    },
    read(reader) {
      const id = reader.readUnsigned(byteCount);
      return `${id / indexLimit}:${id % indexLimit}`;
    },
  };
}

export function defineOptional<T>(codec: Codec<T>): Codec<T | null> {
  return {
    parse: (json, path) => (json === null ? null : codec.parse(json, path)),
    encode: (value) => (value === null ? "00" : `01${codec.encode(value)}`),
    read: (reader) => (BOOL.read(reader) ? codec.read(reader) : null),
  };
}

export function defineArray<T>(codec: Codec<T>, maxCount = Number.POSITIVE_INFINITY): Codec<T[]> {
  return {
    parse(json, path) {
      checkRule(Array.isArray(json), `${path} must be an array`);
      checkRule(json.length <= maxCount, `${path} must have at most ${maxCount} elements`);
      return json.map((element, index) => codec.parse(element, `${path}[${index}]`));
    },
    encode: (values) =>
      encodeInteger(values.length, 4) + values.map((value) => codec.encode(value)).join(""),
    read(reader) {
      const length = Number(reader.readUnsigned(4));
      checkRule(
        length <= Math.min(maxCount, reader.remainingCount),
        `the array length ${length} is out of range`,
      );
      return Array.from({ length }, () => codec.read(reader));
    },
  };
}

export function parseObject(json: unknown, path: string): Record<string, unknown> {
  checkRule(
    typeof json === "object" && json !== null && !Array.isArray(json),
    `${path} must be an object`,
  );
  return json as Record<string, unknown>;
}

/** The fields are encoded in the order of their declaration in `fields`. */
export function defineStructure<Fields extends Record<string, Codec<unknown>>>(
  fields: Fields,
): Codec<{ [Name in keyof Fields]: Value<Fields[Name]> }> {
  const entries = Object.entries(fields);
  return {
    parse(json, path) {
      const object = parseObject(json, path);
      const value = entries.map(([name, codec]) => {
        checkRule(Object.hasOwn(object, name), `${path}.${name} is missing`);
        return [name, codec.parse(object[name], `${path}.${name}`)];
      });
      for (const name of Object.keys(object)) {
        checkRule(Object.hasOwn(fields, name), `${path} has the unknown field "${name}"`);
      }
      return Object.fromEntries(value);
    },
    encode: (value) => entries.map(([name, codec]) => codec.encode(value[name])).join(""),
    read: (reader) =>
      Object.fromEntries(entries.map(([name, codec]) => [name, codec.read(reader)])),
  };
}

/** Adds a field that the JSON form can omit, and that the binary encoding lacks. */
export function addOptionalField<T extends object, const Name extends string, Field>(
  base: Codec<T>,
  name: Name,
  codec: Codec<Field>,
): Codec<T & { [Key in Name]?: Field }> {
  return {
    ...base,
    parse(json, path) {
      const { [name]: field, ...fields } = parseObject(json, path);
      const value = base.parse(fields, path);
      return field === undefined
        ? value
        : { ...value, [name]: codec.parse(field, `${path}.${name}`) };
    },
  };
}

/** Adds a constraint to `base`, and replaces its encoding. */
export function refineCodec<T>(
  base: Codec<T>,
  constraint: string,
  isValid: (value: T) => boolean,
  encode: (value: T) => Hex,
  read: (reader: ByteReader) => unknown,
): Codec<T> {
  return {
    parse(json, path) {
      const value = base.parse(json, path);
      checkRule(isValid(value), `${path} must ${constraint}`);
      return value;
    },
    encode,
    read,
  };
}

export const U8 = defineInteger(1, 0, 255);
export const BANK = defineInteger(1, 0, 127);
export const BOOL = defineEnumeration([false, true]);
export const I32 = defineInteger(4, -(2 ** 31), 2 ** 31 - 1);
export const EPOCH = defineInteger(4, 0, 2 ** 31 - 2);
export const I64 = defineDecimal(8, -(2n ** 63n), 2n ** 63n - 1n);
export const COUNTER = defineDecimal(8, 0n, 2n ** 62n - 1n);
export const DIGEST = defineFixedBytes(32);
export const KEY = defineFixedBytes(32);
export const SIGNATURE = defineFixedBytes(64);
export const GATEWAY = defineId(4, 20n);
export const ACCOUNT = defineId(8, 32n);

const UUID_PATTERN = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/;
export const UUID: Codec<string> = {
  parse: (json, path) => matchString(json, path, UUID_PATTERN, "a lowercase UUID"),
  encode: (value) => value.replaceAll("-", ""),
  read: (reader) => reader.readHex(16).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"),
};

const ALPHABETIC_CURRENCY = /^[A-Z]{3}$/;
const ENCODED_ALPHABETIC_CURRENCY = /^00(4[1-9a-f]|5[0-9a]){3}$/;
const NUMERIC_CURRENCY = defineDecimal(4, -(2n ** 31n), 2n ** 31n - 1n);
export const CURRENCY: Codec<string> = {
  parse(json, path) {
    if (typeof json === "string" && ALPHABETIC_CURRENCY.test(json)) {
      return json;
    }
    const code = NUMERIC_CURRENCY.parse(json, `${path}, if it is not three capital letters,`);
    checkRule(
      !ENCODED_ALPHABETIC_CURRENCY.test(NUMERIC_CURRENCY.encode(code)),
      `${path} must be spelled as three capital letters`,
    );
    return code.toString();
  },
  encode: (value) =>
    ALPHABETIC_CURRENCY.test(value)
      ? `00${encodeUtf8(value)}`
      : NUMERIC_CURRENCY.encode(BigInt(value)),
  read(reader) {
    const code = reader.readSigned(4);
    const hex = NUMERIC_CURRENCY.encode(code);
    return ENCODED_ALPHABETIC_CURRENCY.test(hex) ? decodeUtf8(hex.slice(2)) : code.toString();
  },
};

export const BANKS = refineCodec(
  defineArray(BANK),
  "be strictly ascending",
  (banks) => banks.every((bank, index) => bank > (banks[index - 1] ?? -1)),
  (banks) =>
    encodeInteger(
      banks.reduce((bits, bank) => bits | (1n << BigInt(bank)), 0n),
      16,
    ),
  readBanks,
);

export function readBanks(reader: ByteReader): number[] {
  const bits = reader.readUnsigned(16);
  return [...Array(128).keys()].filter((bank) => (bits >> BigInt(bank)) & 1n);
}
