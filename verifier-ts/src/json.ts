import { checkRule, InvalidDocumentError } from "./errors.js";

export const MAX_DOCUMENT_BYTES = 128 * 1024 * 1024;

/** In valid JSON without escapes: a string with the colon that makes it a key, a brace, or a number. */
const TOKEN_PATTERN = /("[^"]*")(\s*:)?|[{}]|(-?\d[\d.eE+-]*)/g;

export function checkDocumentSize(byteCount: number): void {
  checkRule(
    byteCount <= MAX_DOCUMENT_BYTES,
    `the file has ${byteCount} bytes; the limit is ${MAX_DOCUMENT_BYTES}`,
  );
}

/** Parses UTF-8 JSON without duplicate keys, in which every number is spelled as an integer. */
export function parseJson(bytes: Uint8Array): unknown {
  checkDocumentSize(bytes.length);
  let text: string;
  let json: unknown;
  try {
    text = new TextDecoder("utf-8", { fatal: true }).decode(bytes);
    json = JSON.parse(text);
  } catch (error) {
    throw new InvalidDocumentError(`the file is not JSON in UTF-8: ${(error as Error).message}`);
  }
  checkTokens(text);
  return json;
}

/**
 * Overwrites the escaped quotes and backslashes, and keeps every index. A pattern that repeats a group
 * for each escape would exhaust the stack on a long string.
 */
function maskEscapes(text: string): string {
  return text.replace(/\\["\\]/g, "__");
}

/** Checks what `JSON.parse` discards: earlier values of a key, and the spelling of numbers. */
function checkTokens(text: string): void {
  const keyStack: Set<string>[] = [];
  for (const match of maskEscapes(text).matchAll(TOKEN_PATTERN)) {
    const [token, maskedLiteral, colon, numberLiteral] = match;
    if (token === "{") {
      checkRule(keyStack.push(new Set()) <= 64, "objects are nested more than 64 levels deep");
    } else if (token === "}") {
      keyStack.pop();
    } else if (numberLiteral !== undefined) {
      checkRule(!/[.eE]/.test(numberLiteral), `the number ${token} has a fraction or an exponent`);
    } else if (maskedLiteral !== undefined && colon !== undefined) {
      const stringLiteral = text.slice(match.index, match.index + maskedLiteral.length);
      const key: string = JSON.parse(stringLiteral);
      const keys = keyStack.at(-1);
      checkRule(keys?.has(key) === false, `the key ${stringLiteral} occurs twice in one object`);
      keys.add(key);
    }
  }
}
