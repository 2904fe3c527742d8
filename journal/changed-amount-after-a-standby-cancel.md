# After a cancel, a standby accepts a rejected id with another amount

**Found by** an independent test of standby journals, on real processes. A key with `--reference` is rejected for insufficient funds. A standby cancels the key and submits it with another amount. The command prints the old rejection instead of refusing the id. Nothing is paid.

**Cause.** By the code, `registerReservedKey` stores a placeholder. `findRejectedAttempt` then returns null because the key has a final entry, and `findEqual` accepts any values for a placeholder.

**Proposed fix**, not attempted. In `KeyResolver.findRejectedAttempt`, treat a placeholder as no final entry.

**Test.** `PaymentFileTest.refusesARejectedIdWithAnotherAmountAfterACancelOnAStandby`, an expected failure.
