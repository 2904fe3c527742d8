# A standby called a partly paid file invalid

**Found by** an independent test of the upgrade from 0.2.0, on real processes.

**How it showed.** 0.2.0 had paid a UETR. A file with a duplicate of another amount, and a new row, got `AM05` and `ACSC`. A standby called the same file invalid and wrote no report.

**Cause.** The client refuses a key whose reference another journal has paid with other values. The command took every such refusal for a changed repeat.

**Fix.** A row with a UETR stays `PDNG` and unsent if the journal has no submission, abort or reservation of its key. The command prints the payment's sequence number and reports the other rows.

**Failed attempt.** f7f75300 reported `AM05` for that row. An independent test repeated a message that 0.2.0 had paid, on a standby with other settlement accounts, and `RJCT` replaced its `ACSC`. The log has no key for a payment without a reservation, so it can be the row's own.

**Cost.** On a standby, a true duplicate of such a payment is `PDNG` in every run, also after the paying journal has reported `AM05`. The other rows of a changed repeat are sent.

**Tests.** In `PaymentFileTest`: `reportsOnAStandbyAChangedRepeatWithoutAReservationAsPending`, and `refusesOnAStandbyAChangedAmountOfAReservedTransaction` for the other side of the rule. `rejectsOnAStandbyAUetrThatWasPaidWithoutAReservation` is an expected failure that shows the cost.
