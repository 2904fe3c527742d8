# The advised cancel fails for a return that a standby has only reserved

**Found by** an independent test of the payment commands. Version 0.2.0 left a return without `RtrId` pending. A standby submitted it while a replica was down, which left a reservation and no transfer. `transfer cancel --all` on the standby exited with 0 and cancelled nothing, and a cancel on the first host still exited with 3.

**Cause.** `TransferCancelCommand` sends no cancel for a return that another key holds. On the standby, `--all` omits reservations, and `transfer pending` does not list the new key.

**Fix.** None; the bug is open. An untried option is to print the reserved key, which `--idempotency-key` accepts. Submitting the file on the first host and then on the standby cancels the return.

**Tests.** `PaymentFileTest.cancelsAReturnThatTheStandbyHasOnlyReserved` is an expected failure.
