// The table cells that describe an entry.

import { createElement, formatAmount } from "./dom.js";

const NO_REFERENCE = "00000000-0000-0000-0000-000000000000";

/** Admin entries and entries of older formats have a sequence number in place of a payment id. */
export function createEntryId({ gateway_id: gatewayId, id, sequence }) {
  const text = id === undefined ? `${gatewayId}/${sequence}` : id;
  return createElement("code", { title: `Sent by gateway ${gatewayId}` }, text);
}

export function createReference({ operation: { reference = NO_REFERENCE } }) {
  return reference === NO_REFERENCE ? "–" : createElement("code", {}, reference);
}

export function formatOperation({ content: { operation }, currency, minor_digits: minorDigits }) {
  if (operation.kind !== "transfer") {
    return operation.kind.replaceAll("_", " ");
  }
  const amount = formatAmount(operation.amount, currency, minorDigits).replace("+", "");
  return `${operation.debit_account} → ${operation.credit_account}, ${amount}`;
}
