# A standby called a partly paid file invalid

**Found by** an independent test of the upgrade from 0.2.0, on real processes.

**How it showed.** 0.2.0 had paid a UETR. A file with a duplicate of another amount, and a new row, got `AM05` and `ACSC`. A standby called the same file invalid and wrote no report.

**Cause.** The client refuses a key whose reference another journal has paid with other values. The command took every such refusal for a changed repeat.

**Fix.** A row with a UETR gets `AM05` if the journal has no submission, abort or reservation of its key. The payment is final, so that answer is too. `PDNG` was rejected, because it would replace the first run's final status.

**Cost.** On a standby, a changed repeat of a transaction that 0.2.0 paid also gets `AM05`, and the file's other rows are sent. The log does not have its key.

**Tests.** In `PaymentFileTest`: `rejectsOnAStandbyAUetrThatWasPaidWithoutAReservation`, and `refusesOnAStandbyAChangedAmountOfAReservedTransaction` for the other side of the rule.
