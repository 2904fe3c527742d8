// Finds this bank's payments by idempotency key, id or reference.

import { fetchJson, SCAN_TIMEOUT_MILLIS } from "./api.js";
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
import { createChangeList } from "./payments.js";

const COLUMNS = ["Outcome", "Role", "Found by", "Id", "Operation", "Reference", "Block"];
const FRAGMENT_PREFIX = "#search=";

let requestCount = 0;
let shownQuery = null;
let statusKey = null;

function createMatch(match) {
  const time = `${match.time.slice(0, 10)} ${formatClockTime(match.time)} UTC`;
  const outcome = `${formatConstant(match.outcome)}, ${match.final ? "final" : "not final yet"}`;
  const isChanged = match.changed_by_incident !== null;
  return {
    attributes: isChanged ? { class: "urgent" } : {},
    cells: [
      [outcome, isChanged && createElement("div", {}, "Changed by a fork")],
      formatConstant(match.role),
      formatConstant(match.matched_by),
      createEntryId(match.content),
      formatOperation(match),
      createReference(match.content),
      `${formatInteger(match.height)}, ${time}`,
    ],
  };
}

function createChanges(changes) {
  return [...new Set(changes.map(({ incident }) => incident))].flatMap((id) => {
    const payments = changes.filter(({ incident }) => incident === id);
    const counts = {};
    for (const { kind } of payments) {
      counts[kind] = (counts[kind] ?? 0) + 1;
    }
    return [
      createElement(
        "p",
        {},
        createElement("strong", { class: "abnormal" }, "Changed by a fork. "),
        createElement("a", { href: `#incident-${id}` }, `Incident ${id}`),
        " displaced a receipt that the customer may still hold.",
      ),
      ...createChangeList(`Changes of incident ${id}`, payments, counts),
    ];
  });
}

function createResult(query, result) {
  const { matches, changes, height, incomplete_reason: reason } = result;
  const quotedQuery = ["“", createElement("bdi", { class: "query" }, query), "”"];
  const isFound = matches.length + changes.length > 0;
  return [
    isFound
      ? createElement("p", {}, "Found for ", quotedQuery, ":")
      : createElement("p", {}, "Nothing found for ", quotedQuery, "."),
    matches.length > 0 &&
      createTable("Payments found", "payments", COLUMNS, matches.map(createMatch)),
    ...createChanges(changes),
    reason !== null &&
      createElement(
        "p",
        { class: "abnormal" },
        `Payments that a fork changed can be missing or unmarked: ${reason}.`,
      ),
    result.is_reference &&
      [...matches, ...changes].every((match) => match.matched_by === "REFERENCE") &&
      createNote(
        "A reference finds only transfers that are paid, or that a fork changed. ",
        "Search for a rejected or cancelled order by its idempotency key or id.",
      ),
    !isFound &&
      createNote(
        `The index covers the retention, up to height ${formatInteger(height)}. `,
        "This does not prove that the order is unpaid: only a final cancel of its key does.",
      ),
  ];
}

async function searchPayments(query) {
  const requestIndex = ++requestCount;
  shownQuery = query;
  renderContent("search-result", null, () => [createNote("Searching.")]);
  const path = `v1/payments?${new URLSearchParams({ query })}`;
  const result = await fetchJson(path, SCAN_TIMEOUT_MILLIS).catch((error) => ({
    error: error.message,
  }));
  if (requestIndex === requestCount) {
    renderContent("search-result", [query, result], () =>
      result.error
        ? [createElement("p", { class: "abnormal" }, `The search failed: ${result.error}.`)]
        : createResult(query, result),
    );
  }
}

/** Repeats the search when a change of the replica's state has outdated its result or error. */
export function refreshSearch({ state, epoch, reads }) {
  const key = JSON.stringify([state, epoch, reads]);
  if (shownQuery !== null && statusKey !== null && key !== statusKey) {
    void searchPayments(shownQuery);
  }
  statusKey = key;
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
