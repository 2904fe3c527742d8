/** The input is malformed or violates a verification rule. Any other exception is a defect. */
export class InvalidDocumentError extends Error {}

/** The document names another chain than the trusted file, so either can be the wrong file. */
export class OtherChainError extends InvalidDocumentError {}

/** The input may be valid, but only `zinnia verify` reads it. The message names its type. */
export class UnsupportedDocumentError extends Error {}

/** The input may be valid, but it depends on epoch records that are unavailable. */
export class MissingRecordsError extends Error {}

export function checkRule(condition: boolean, message: string): asserts condition {
  if (!condition) {
    throw new InvalidDocumentError(message);
  }
}

export function checkDistinct(values: readonly (string | number)[], message: string): void {
  checkRule(new Set(values).size === values.length, message);
}

/** Prefixes the message of a violation in `verify` with `context`. */
export async function verifyInContext<T>(context: string, verify: () => Promise<T>): Promise<T> {
  try {
    return await verify();
  } catch (error) {
    throw error instanceof InvalidDocumentError
      ? new InvalidDocumentError(`${context}: ${error.message}`)
      : error;
  }
}
