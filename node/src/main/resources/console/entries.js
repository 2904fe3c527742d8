// The table cells that describe an entry.

import { createElement, formatAmount } from "./dom.js";

/** Admin entries and entries of older formats have a sequence number in place of a payment id. */
export function createEntryId({ gateway_id: gatewayId, id, sequence }) {
  const text = id === undefined ? `${gatewayId}/${sequence}` : id;
  return createElement("code", { title: `Sent by gateway ${gatewayId}` }, text);
}

export function createReference({ operation }) {
  return operation.reference ? createElement("code", {}, operation.reference) : "–";
}

export function formatOperation({ content: { operation }, currency, minor_digits: minorDigits }) {
  if (operation.kind !== "transfer") {
    return operation.kind.replaceAll("_", " ");
  }
  const amount = formatAmount(operation.amount, currency, minorDigits).replace("+", "");
  return `${operation.debit_account} → ${operation.credit_account}, ${amount}`;
}
