# Another gateway paid a transaction that had been rejected as a duplicate

**Found by** an independent test of payment files, as a lead, and then repeated on real processes.

**How it showed.** A transfer of the library was cancelled. A message with its reference as UETR got `RJCT AM05`, and then `ACSC` through another gateway of the bank. A test showed the same after a rejected transfer.

**Cause.** [The cancel of the duplicate's key](duplicate-rejection-in-one-journal.md) holds for one gateway. Another gateway sees only reservations and applied transfers, and the UETR had neither.

**Fix.** Before that cancel, `UetrTombstones` reserves the UETR for a key that has no transfer, and waits until that is final. It then cancels that key. The ledger refuses the UETR to every message, while the library can still make another attempt. A later run of the file cancels the tombstone of an interrupted one.

| Rejected, by reasoning | Why |
|---|---|
| Reserve it as an only attempt | The library would refuse the next attempt of the failed order. |
| Reserve it for the duplicate's key | A later run could not tell its cancel from an operator's, and would report `DS02`. |
| Omit the duplicate's cancel | The ledger can drop the reservation within the journal's retention, and the duplicate can be the holder. |
| A tombstone for a paid UETR too | Another journal would attribute the payment to it. The search from `CreDtTm` covers payments. |

**Cost.** Two more entries and one more finality for such a UETR. A `READ_ONLY` gateway reports the row as `PDNG`. Between the tombstone and its cancel, the library refuses the reference. A duplicate without a reservation needs the receipts of its UETR's transfers.

**Tests.** In `PaymentFileTest`: `paysNoDuplicateOfAFailedTransferThroughAnotherGateway` and `cancelsTheTombstoneOfAnInterruptedRun`.
