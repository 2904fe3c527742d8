# The advised cancel fails for a return that a standby has only reserved

**Found by** an independent test of the payment commands. Version 0.2.0 left a return without `RtrId` pending. A standby submitted it while a replica was down, which left a reservation and no transfer. `transfer cancel --all` on the standby exited with 0 and cancelled nothing, and a cancel on the first host still exited with 3.

**Cause.** A cancel needs the key, and the journal has only the hash of a key without an open transfer.

**Fix.** Before a run reserves a return, `UndecidedReturns` stores its key in the journal's directory. `--all` cancels each stored key that has a final reservation and no transfer, and exits with 3 while the reservation is open.

**Rejected, by reasoning.** Storing the row as a pending transfer before its reservation: a cancel could then become final without one, and would not stop the former key. Cancelling every unused reservation by its hash: it can be another host's transaction.

**Cost.** Up to two more synced writes for a file of returns. `--all` fences a host that has the same return pending.

**Tests.** In `PaymentFileTest`: `cancelsAReturnThatTheStandbyHasOnlyReserved` and `cancelsNoReservedReturnOfAnotherMessage`.
