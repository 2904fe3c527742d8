# Two ids were settled by one payment

**Found by** an independent test of the payment commands. An id was pending from version 0.2.0, or displaced by a recovery. A standby reserved and paid another id with the same reference and values. Both were `ACSC`.

**Cause.** Only the commands' check of a new key read the reservation. `KeyResolver` and `SubmissionDecider` gave an equal payment to any key in the journal.

**Fix.** `KeyResolver.isPaymentOfOtherKey` decides for all three. The key is refused and leaves the journal, so the commands treat it as any new duplicate. The reservation of a failed key decides nothing.

A review of the other states found four related faults:

| Fault | Fix |
|---|---|
| A pending transfer is reserved under a number above its own, so a standby saw no reservation, and gave the payment to another transaction. | Without a reservation below the transfer, the first one above it counts. |
| A return that 0.2.0 left pending is reserved under its former key, which a standby would take for another transaction's. | `Payment.selectKey` uses the former key if that holds the reservation, and runs after the journal's check. |
| Such a return stayed `AM05` in its journal after a standby had reserved and paid it under the new key. | The new key is used once it has its reservation and a result. |
| A pending id was sent although another id held its stated reference, and both then took the payment. | `ReferenceCheck` stops the run. |

**Cost.** One more journal lookup for each imported payment that matches a key. The library throws `IllegalArgumentException` for a reference that a command has paid under another key.

**Tests.** `ReservedPaymentTest` has each state of a key against a payment that is reserved for it, for another key, or not at all. In `PaymentFileTest`: `rejectsAPendingUetrThatAnotherJournalHasPaidForAnotherTransaction`, `rejectsAnotherTransactionIfTheReservationFollowsThePaymentOfItsUetr`, `reportsAPendingReturnAsPaidInBothJournals`, `reportsAReturnAsPaidUnderItsNewKeyAfterItsFormerKeyIsCancelled` and `sendsNoPendingKeyWhoseStatedReferenceAnotherKeyHolds`.
