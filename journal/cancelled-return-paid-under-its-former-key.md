# A cancelled return is paid under its former key

**Found by** an independent test of the payment commands. Version 0.2.0 left a return without `RtrId` pending. A standby submitted it and cancelled it with exit code 0. An application then opened the first host's journal with default options, and paid the return.

**Cause.** The cancel aborts only the new key. `KeyResolver.findReservationConflict` ignored a failed holder, although the ledger keeps a UETR for it. The library reserves nothing, so the ledger did not stop the former key.

**Fix.** An applied only attempt forbids every key that has no applied reservation of the reference, and no open one that can replace the holder.

**Rejected.** Exempting every key with an open reservation: an interrupted command leaves one for the former key, which the ledger rejects.

**Cost.** One more journal lookup for each transfer with a reference. An application that retries a failed UETR of a payment file must reserve it first, or use a new one.

**Tests.** `PaymentFileTest.resumesNoFormerKeyOfAReturnThatTheStandbyHasCancelled`. In `ReservedPaymentTest`: `sendsNoKeyAfterTheOnlyAttemptOfAnotherHasFailed` and `sendsAfterAFailedOnlyAttemptOnlyWithAReplacingReservation`.
