# Another gateway paid a transaction that had been rejected as a duplicate

**Found by** an independent test of payment files, as a lead, and then repeated on real processes.

**How it showed.** A transfer of the library was cancelled. A message with its reference as UETR got `RJCT AM05`, and then `ACSC` through another gateway of the bank. A test showed the same after a rejected transfer.

**Cause.** [The cancel of the duplicate's key](duplicate-rejection-in-one-journal.md) holds for one gateway. Another gateway sees only reservations and applied transfers, and the UETR had neither.

**Fix.** Before that cancel, `UetrTombstones` [cancels a key](tombstone-for-a-paid-uetr.md) that has no transfer, reserves the UETR for it, and waits until that is final. The ledger refuses the UETR to every message, while the library can still make another attempt.

| Rejected, by reasoning | Why |
|---|---|
| Reserve it as an only attempt | The library would refuse the next attempt of the failed order. |
| Reserve it for the duplicate's key | A later run could not tell its cancel from an operator's, and would report `DS02`. |
| Omit the duplicate's cancel | The ledger can drop the reservation within the journal's retention, and the duplicate can be the holder. |
| A tombstone for a paid UETR too | The search from `CreDtTm` covers payments. |

**Cost.** A cancel, a reservation and two more finalities for such a UETR. A `READ_ONLY` gateway reports the row as `PDNG`. A duplicate without a reservation needs the receipts of its UETR's transfers.

**Tests.** In `PaymentFileTest`: `paysNoDuplicateOfAFailedTransferThroughAnotherGateway` and `completesTheTombstoneOfAnInterruptedRun`.
