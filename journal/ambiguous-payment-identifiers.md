# A new payment was taken for a repeated one

**Found by** independent tests of payment files. Twice, a new payment was `ACSC` and unpaid:

- A daily pacs.009 with the `TxId` `NOTPROVIDED`. Any `TxId` removes `MsgId` from the idempotency key, so each day had the same key.
- CSV instalments with one `reference`, after a move to a standby journal. The log has no keys, so that journal recognizes a payment by its reference and values.

**Fix.** `PacsMapping` refuses a placeholder where the key relies on the identifier. `ReferenceCheck` refuses a new key whose stated reference another row has, or another transfer has paid.
Another attempt after a final failure keeps its reference, because the replay's repayment rule needs that.

**Rejected.** Treating the placeholder as absent, or adding the settlement date to the key, changes existing keys, so a resubmitted file would be paid again.

**An empty journal** still took a new id with the same reference, accounts and amount for the repeat of a paid one, because both give the same transfer.
The commands now send a [reservation](../docs/ledger-legacy.md#reservations) with the key's hash before a transfer with a stated reference or a UETR. A journal imports it, and refuses any other key.
The ledger accepts one key for each attempt, so two hosts cannot both reserve a reference. The attempt is derived from the aborts, because a cancelled order leaves no transfer in the log.

A transfer without a retained reservation is still matched by its values, so a file that version 0.2.0 has paid is not paid again. Its key is not in the log, and refusing it would stop every standby.
The library's keys have the same ambiguity if an application breaks its rule of one reference for each order. A reservation for each would double the log's entries.

**Cost.** Such files are now invalid. A new stated reference waits for the journal's comparison with the log, and for its reservation. A reference that was reserved and never sent can be used only with its id.

**Tests.** `PaymentReadersTest.refusesAPlaceholderThatWouldRemoveTheMessageIdFromTheKey`. In `PaymentFileTest`: `refusesAStatedReferenceOfAnotherPaidTransfer`, `tellsANewIdFromARepeatedOneInAnEmptyJournal`, `rejectsANewTransactionWithAPaidUetrInAnEmptyJournal` and `paysAnotherAttemptInAnEmptyJournalAfterACancel`.
