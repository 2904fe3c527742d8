# A standby accepted a rejected id with another amount

**Found by** an independent test of the commands, as a lead.

**How it showed.** A standby reported `RJCT` for a rejected id with another amount, where the first host refused the file. It then refused the original file. The id was never paid.

**Cause.** An abort answers its key whatever the values, and the journal stored those of the first lookup.

**Fix.** Before that lookup, the commands compare the row with the imported transfer that the abort names. The library still returns the rejection, because its `IllegalArgumentException` after a failover means that the order is paid.

**Not fixed.** A cancel replaces its transfer, so the log has no values to compare. That would need a hash of the values in each cancel, which existing ones lack. The comparison is also omitted if the journal's completion times out and then ends during the run.

**Cost.** One or two more index lookups for each row.

**Tests.** In `PaymentFileTest`: `refusesARejectedIdWithAnotherAmountOnAStandby` and `refusesARejectedReturnWithAnotherAmountOnAStandby`. `refusesACancelledIdWithAnotherAmountOnAStandby` is an expected failure.
