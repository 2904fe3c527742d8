// This bank's payments that a fork changed. The list is expensive, so it is not polled.

import { fetchJson, SCAN_TIMEOUT_MILLIS } from "./api.js";
import {
  createElement,
  createNote,
  createPanel,
  createTable,
  formatAmount,
  formatConstant,
  formatCount,
  renderContent,
} from "./dom.js";
import { createEntryId, createReference, formatOperation } from "./entries.js";

const COLUMNS = ["Kind", "Net change", "Id", "Operation", "Before", "Now", "Reference"];
const ACTIONS = {
  NOW_APPLIED:
    "It was rejected or cancelled, and the money has now moved. Check first whether it was paid again.",
  REVERSED:
    "It was applied, and is now finally rejected or cancelled. Reverse the booking. Refund the order or pay it again only if its idempotency key has that final result.",
  NOT_EXECUTED:
    "It was applied, and is not applied now. Reverse the booking. The order may still be paid, or be paid already, so neither refund it nor pay it again: get its final result by its idempotency key.",
  UNCERTAIN:
    "Its block was displaced, and the ledger may have forgotten a later result of the order. Look for its id in an account statement before you correct your books.",
  ADMINISTRATIVE: "An admin entry has another result. Check it, and repeat the command.",
  NO_EFFECT:
    "No money moved under this id. If it has no receipt, the order may be paid yet: cancel it by its idempotency key.",
};

let requestKey = null;

function createPaymentRow(payment) {
  return {
    cells: [
      formatConstant(payment.kind),
      formatAmount(payment.net_change, payment.currency ?? "", payment.minor_digits ?? 0),
      createEntryId(payment.content),
      formatOperation(payment),
      formatConstant(payment.previous_outcome),
      formatConstant(payment.current_outcome),
      createReference(payment.content),
    ],
    attributes: payment.kind === "NOW_APPLIED" ? { class: "urgent" } : {},
  };
}

function createDownloads(id, hasBookings) {
  const createLink = (extension, text) =>
    createElement(
      "a",
      {
        href: `v1/incidents/${id}/reversals.${extension}`,
        download: `changed-payments-${id}.${extension}`,
      },
      text,
    );
  return createElement(
    "p",
    { class: "downloads" },
    createLink("csv", "Download CSV"),
    hasBookings && createLink("xml", "Download camt.054"),
    createLink("zip", "Download all, with proofs"),
  );
}

/** Returns the action for each kind, and the table. `counts` has the number of each kind. */
export function createChangeList(label, payments, counts) {
  return [
    createElement(
      "ul",
      { class: "kinds" },
      Object.entries(ACTIONS)
        .filter(([kind]) => counts[kind] > 0)
        .map(([kind, action]) =>
          createElement(
            "li",
            kind === "NOW_APPLIED" ? { class: "urgent" } : {},
            createElement("strong", {}, `${formatConstant(kind)}: ${counts[kind]}. `),
            action,
          ),
        ),
    ),
    createTable(label, "payments changes", COLUMNS, payments.map(createPaymentRow)),
  ];
}

function createList(id, table) {
  const { count, counts, payments, has_bookings: hasBookings, incomplete_reason: reason } = table;
  const warning =
    reason !== null &&
    createElement("p", { class: "abnormal" }, `The list is incomplete: ${reason}.`);
  if (count === 0) {
    return [warning || createElement("p", {}, "No payment of this bank has changed.")];
  }
  return [
    warning,
    ...createChangeList("Changed payments", payments, counts),
    createNote(
      payments.length < count &&
        `The table has the first ${payments.length} of ${formatCount(count, "row")}. `,
      "This is the present state, so it omits an entry that has since executed with its old outcome.",
    ),
    !warning && createDownloads(id, hasBookings),
  ];
}

function createSteps(id) {
  const steps = [
    ["Give the changed payments to payment operations."],
    [
      "Present any receipt that is neither in the log nor listed: ",
      "zinnia evidence submit receipt.json --config node.toml",
    ],
    [
      "Give the node and the gateways a new trust anchor: ",
      "zinnia trust export anchor.json --config node.toml",
    ],
    [
      "Export the bundle for the auditor: ",
      `zinnia incident export ${id} incident-${id}.bundle --config node.toml`,
    ],
    ["Start the readmission of the excluded banks."],
  ];
  return createPanel(
    "Runbook: after an incident",
    createElement(
      "ol",
      { class: "runbook" },
      steps.map(([text, command]) =>
        createElement("li", {}, text, command ? createElement("code", {}, command) : null),
      ),
    ),
  );
}

function renderCard(id, inputs, createBody) {
  renderContent("payments", [id, inputs], () => {
    const button = createElement("button", { type: "button" }, "Reload");
    button.addEventListener("click", () => void loadPayments(id, requestKey));
    return [
      createElement(
        "div",
        { class: "card-heading" },
        createElement("h2", {}, `This bank's changed payments in incident ${id}`),
        button,
      ),
      ...createBody(),
      createSteps(id),
    ];
  });
}

async function loadPayments(id, key) {
  renderCard(id, null, () => [createNote("Reading the displaced blocks.")]);
  const result = await fetchJson(`v1/incidents/${id}/reversals`, SCAN_TIMEOUT_MILLIS).catch(
    (error) => ({ error: error.message }),
  );
  if (key === requestKey) {
    renderCard(id, result, () =>
      result.error
        ? [createElement("p", { class: "abnormal" }, `The list is unavailable: ${result.error}.`)]
        : createList(id, result),
    );
  }
}

/** Loads the list again only when the incident's summary changes. */
export function renderPayments(incident, status) {
  const hasList = incident?.cause === "FORK" && incident.summary !== null && status.bank !== null;
  const key = hasList
    ? JSON.stringify([incident.id, incident.summary, incident.incomplete_reason])
    : null;
  document.getElementById("payments").hidden = !hasList;
  if (key !== requestKey) {
    requestKey = key;
    if (hasList) {
      void loadPayments(incident.id, key);
    }
  }
}
