// Finds this bank's payments by idempotency key, id or reference.

import { fetchJson } from "./api.js";
import {
  createElement,
  createNote,
  createTable,
  formatClockTime,
  formatConstant,
  formatInteger,
  renderContent,
} from "./dom.js";
import { createEntryId, createReference, formatOperation } from "./entries.js";

const COLUMNS = ["Outcome", "Role", "Found by", "Id", "Operation", "Reference", "Block"];
const FRAGMENT_PREFIX = "#search=";

let requestCount = 0;

function createMatch(match) {
  const time = `${match.time.slice(0, 10)} ${formatClockTime(match.time)} UTC`;
  return {
    cells: [
      `${formatConstant(match.outcome)}, ${match.final ? "final" : "not final yet"}`,
      formatConstant(match.role),
      formatConstant(match.matched_by),
      createEntryId(match.content),
      formatOperation(match),
      createReference(match.content),
      `${formatInteger(match.height)}, ${time}`,
    ],
  };
}

function createResult(query, { matches, height }) {
  const quotedQuery = ["“", createElement("bdi", { class: "query" }, query), "”"];
  if (matches.length === 0) {
    return [
      createElement("p", {}, "Nothing found for ", quotedQuery, "."),
      createNote(
        `The index covers the retention, up to height ${formatInteger(height)}. `,
        "This does not prove that the order is unpaid: only a final cancel of its key does.",
      ),
    ];
  }
  return [
    createElement("p", {}, "Found for ", quotedQuery, ":"),
    createTable("Payments found", "payments", COLUMNS, matches.map(createMatch)),
  ];
}

async function searchPayments(query) {
  const requestIndex = ++requestCount;
  renderContent("search-result", null, () => [createNote("Searching.")]);
  const result = await fetchJson(`v1/payments?${new URLSearchParams({ query })}`).catch(
    (error) => ({ error: error.message }),
  );
  if (requestIndex === requestCount) {
    renderContent("search-result", [query, result], () =>
      result.error
        ? [createElement("p", { class: "abnormal" }, `The search failed: ${result.error}.`)]
        : createResult(query, result),
    );
  }
}

/** A link can name a search in its fragment, as in `#search=order-17`. */
export function initializeSearch() {
  const input = /** @type {HTMLInputElement} */ (document.getElementById("search-query"));
  document.getElementById("search-form").addEventListener("submit", (event) => {
    event.preventDefault();
    void searchPayments(input.value);
  });
  if (location.hash.startsWith(FRAGMENT_PREFIX)) {
    input.value = new URLSearchParams(location.hash.slice(1)).get("search");
    void searchPayments(input.value);
  }
}
