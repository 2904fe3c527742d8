# A new payment was taken for a repeated one

**Found by** independent tests of payment files. Twice, a new payment was `ACSC` and unpaid:

- A daily pacs.009 with the `TxId` `NOTPROVIDED`. Any `TxId` removes `MsgId` from the idempotency key, so each day had the same key.
- CSV instalments with one `reference`, after a move to a standby journal. The log has no keys, so that journal recognizes a payment by its reference and values.

**Fix.** `PacsMapping` refuses a placeholder where the key relies on the identifier. `ReferenceCheck` refuses a new key whose stated reference another row has, or another transfer has paid.
Another attempt after a final failure keeps its reference, because the replay's repayment rule needs that.

**Rejected.** Treating the placeholder as absent, or adding the settlement date to the key, changes existing keys, so a resubmitted file would be paid again.

**Still open.** A journal that has never seen the first id takes a new one with the same reference, accounts and amount for its repeat. Both give the same log entry, so only a key in the log could tell them apart.
`PaymentFileTest.tellsANewIdFromARepeatedOneInAnEmptyJournal` is the expected failure.

**Cost.** Such files are now invalid. A new stated reference waits for the journal's comparison with the log.

**Tests.** `PaymentReadersTest.refusesAPlaceholderThatWouldRemoveTheMessageIdFromTheKey` and `PaymentFileTest.refusesAStatedReferenceOfAnotherPaidTransfer`.
