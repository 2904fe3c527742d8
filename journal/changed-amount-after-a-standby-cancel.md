# After a cancel, a standby accepts a rejected id with another amount

**Found by** an independent test of standby journals, on real processes. A key with `--reference` is rejected for insufficient funds. A standby cancels the key and submits it with another amount. The command prints the old rejection instead of refusing the id. Nothing is paid.

**Cause.** `registerReservedKey` stores a placeholder. `findRejectedAttempt` then returned null because the key had a final entry, and `findEqual` accepts any values for a placeholder.

**Fix.** `KeyResolver.findRejectedAttempt` treats a placeholder as no final entry.

**Cost.** None.

**Test.** `PaymentFileTest.refusesARejectedIdWithAnotherAmountAfterACancelOnAStandby`.
