# A cancelled return is paid under its former key

**Found by** an independent test of the payment commands. Version 0.2.0 left a return without `RtrId` pending. A standby submitted it and cancelled it with exit code 0. An application then opened the first host's journal with default options, and paid the return.

**Cause,** from reading the code. The cancel aborts only the new key. `ClientJournal.isReservedForOtherKey` ignores a failed holder, so `KeyResolver.findReservationConflict` lets the resumed former key through.

**Fix.** None; the bug is open. An untried option is to treat another key's `ONLY_ATTEMPT` reservation as a conflict after its holder has failed.

**Tests.** `PaymentFileTest.resumesNoFormerKeyOfAReturnThatTheStandbyHasCancelled` is an expected failure.
