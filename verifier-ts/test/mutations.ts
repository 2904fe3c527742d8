// Systematically tampered copies of a document.

export type Mutation = readonly [description: string, bytes: Uint8Array];

const ENUMERATIONS = [
  ["PREPARE", "COMMIT", "TIMEOUT", "ATTEST", "CONFIRM", "REPORT"],
  ["MAIN", "EPOCH_CHANGE"],
  ["APPLIED", "CANCELLED", "REJECTED_INSUFFICIENT_FUNDS", "SKIPPED_DEFERRED"],
  ["receipt", "evidence", "reversal", "unused_sequence"],
];

/** Many documents share an epoch record, which is verified independently of the rest. */
const mutatedRecords = new Set<string>();

function listStringReplacements(text: string): unknown[] {
  if (/^-?\d{1,19}$/.test(text)) {
    return [
      `${BigInt(text) + 1n}`,
      `${BigInt(text) - 1n}`,
      `${BigInt(text) + 2n ** 64n}`,
      `0${text}`,
      `+${text}`,
      Number(text),
    ];
  }
  const changed = text.slice(0, -1) + (text.endsWith("0") ? "1" : "0");
  return (
    ENUMERATIONS.find((names) => names.includes(text)) ?? [
      changed,
      text.toUpperCase(),
      `0${text}`,
      `${text}\n`,
    ]
  );
}

/** The replacement `undefined` deletes the field. */
function listReplacements(value: unknown): unknown[] {
  if (Array.isArray(value)) {
    return [[], value.slice(1), value.slice(0, -1), [...value, value[0] ?? 0], value.toReversed()];
  }
  switch (typeof value) {
    case "string":
      return listStringReplacements(value);
    case "number":
      return [value + 1, value - 1, value + 256, value + 2 ** 32, `${value}`];
    case "boolean":
      return [!value, Number(value)];
    default:
      return [undefined, null, { ...(value as object), extra: 0 }];
  }
}

/** Of an array, visits the last element only: the other elements have the same rules. */
function* mutateValue(value: unknown, path: string): Generator<[string, unknown]> {
  if (path === "$.epoch_records[-1]") {
    const record = JSON.stringify(value);
    if (mutatedRecords.has(record)) {
      return;
    }
    mutatedRecords.add(record);
  }
  for (const replacement of listReplacements(value)) {
    if (JSON.stringify(replacement) !== JSON.stringify(value)) {
      yield [`${path} = ${JSON.stringify(replacement)?.slice(0, 80)}`, replacement];
    }
  }
  if (Array.isArray(value) && value.length > 0) {
    for (const [description, element] of mutateValue(value.at(-1), `${path}[-1]`)) {
      yield [description, value.with(-1, element)];
    }
  } else if (typeof value === "object" && value !== null) {
    for (const [name, field] of Object.entries(value)) {
      for (const [description, replacement] of mutateValue(field, `${path}.${name}`)) {
        yield [description, { ...value, [name]: replacement }];
      }
    }
  }
}

function listSpellings(text: string): Mutation[] {
  const spellings = {
    "byte order mark": `\ufeff${text}`,
    "surrounding whitespace": `\r\n\t ${text}\r\n`,
    "form feed": `${text}\f`,
    "trailing value": `${text}{}`,
    "trailing comma": `${text.slice(0, -1)},}`,
    comment: `/**/${text}`,
    truncated: text.slice(0, -1),
    "duplicate key with an equal value": text.replace("{", '{"version":1,'),
    "duplicate key with an escape": text.replace("{", '{"\\u0076ersion":2,'),
    "escaped key": text.replace('"version"', '"\\u0076ersion"'),
    "prototype key": text.replace("{", '{"__proto__":{},'),
    fraction: text.replace('"version":1', '"version":1.0'),
    exponent: text.replace(/"epoch":(\d+)/, '"epoch":$1e0'),
    "negative zero": text.replace('"epoch":0', '"epoch":-0'),
    "deep nesting": "[".repeat(100_000) + "]".repeat(100_000),
  };
  return [
    ...Object.entries(spellings).map(([name, spelling]): Mutation => [name, Buffer.from(spelling)]),
    ["UTF-16", Buffer.from(text, "utf16le")],
    ["UTF-16 with a byte order mark", Buffer.from(`\ufeff${text}`, "utf16le")],
    ["overlong UTF-8", Buffer.from(text.replace('"version"', '"\xc1\xb6ersion"'), "latin1")],
    ["overlong UTF-8 in a value", Buffer.from(text.replace('"MAIN"', '"\xc1\x8dAIN"'), "latin1")],
  ];
}

export function listMutations(document: Buffer): Mutation[] {
  const json = JSON.parse(document.toString());
  return [
    ...listSpellings(JSON.stringify(json)),
    ...[...mutateValue(json, "$")].map(
      ([description, value]): Mutation => [description, Buffer.from(JSON.stringify(value) ?? "")],
    ),
  ];
}
