// Requests to the operator API.

const REQUEST_TIMEOUT_MILLIS = 10000;

/** For a request that reads the displaced blocks. */
export const SCAN_TIMEOUT_MILLIS = 600000;

/** Throws an error with the replica's own message, if it sent one. */
export async function fetchJson(path, timeoutMillis = REQUEST_TIMEOUT_MILLIS) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMillis) });
  if (!response.ok) {
    const body = await response.json().catch(() => null);
    throw new Error(body?.error ?? `${path} answered with status ${response.status}`);
  }
  return response.json();
}
