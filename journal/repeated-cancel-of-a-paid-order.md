# A repeated cancel exits with 0 for a paid order

**Found by** an independent test of `transfer cancel`, on real processes. Another journal has paid a pending order. `cancel --idempotency-key` names the payment and exits with 3, and `cancel --all` then exits with 0. No run exits with 1. The same happens if the first `cancel --all` exits with 3 because another row's cancel is not final.

**Cause.** A refused or executed transfer is no longer pending, whatever the exit code. `CommandRunner` mapped a single cancel's exception to 3.

**Fix.** A single cancel exits with 1. Before it prints, `cancel --all` stores its rows with exit code 1 in `uncancelled-transfers`, in the journal's directory. Later runs report them too, until one ends with another code than 3. Keeping refused keys in the journal would not have covered executed transfers.

**Cost.** One more file and its sync, only if a transfer was not cancelled.

**Tests.** In `PaymentFileTest`: `reportsAnAmbiguousTransferAsNotCancelledAfterACancelByKey` and `reportsAPaidTransferAgainAfterACancelWithAnUnknownOutcome`.
