# A repeated cancel exits with 0 for a paid order

**Found by** an independent test of `transfer cancel`, on real processes. Another journal has paid a pending order. `cancel --idempotency-key` names the payment and exits with 3, and `cancel --all` then exits with 0. No run exits with 1. The same happens if the first `cancel --all` exits with 3 because another row's cancel is not final.

**Cause.** `SubmissionRegistry.decideUnnumbered` removes the key whatever the exit code, and `CommandRunner` maps a single cancel's exception to 3.

**Proposed fix**, not attempted. Keep the key until a run exits with 1, and use 1 for a single cancel too.

**Test.** `PaymentFileTest.reportsAnAmbiguousTransferAsNotCancelledAfterACancelByKey`, an expected failure. It covers only the cancel by key.
