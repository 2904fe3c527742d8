# A standby paid a transaction that had been rejected as a duplicate

**Found by** an independent test of the commands, as a lead.

**How it showed.** A journal had a pending transfer of the library. A message with its reference as UETR got `RJCT` with `AM05`, also after that transfer was cancelled. A standby then paid the same message.

**Cause.** The rejection rested on the journal alone. A pending or cancelled transfer without a reservation leaves no reference in the log.

**Fix.** The result now depends on what the log has for the UETR.

| State | Result |
|---|---|
| A final reservation for another key, or a final transfer that was applied or rejected | `AM05`, as before |
| Otherwise, a pending transfer | `PDNG`, and nothing is sent |
| Only cancelled transfers | The row's key is cancelled in the log, and then gets `AM05` |

A cancelled or rejected transfer later also got [a tombstone](duplicate-paid-through-another-gateway.md), for the bank's other gateways.

A cancel in the pending state was considered and not built: a standby would report `DS02`, which invites a new UETR while the first transfer can still execute.

**Cost.** The pending state waits for one `--timeout` and exits with 3. The cancelled state takes two sequence numbers, and a standby reports `DS02`.

**Tests.** In `PaymentFileTest`: `rejectsNoUetrBecauseOfAPendingTransferWithoutAReservation` and `paysNoRowOnAStandbyThatWasRejectedBecauseOfACancelledTransfer`.
