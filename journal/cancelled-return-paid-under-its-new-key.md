# A cancelled return was paid under its new key

**Found by** an independent test of the payment commands. Version 0.2.0 left a return without `RtrId` pending. A standby reserved its UETR for the new key, the first host cancelled the former key with exit code 0, and the standby paid.

**Cause.** The cancel names only the former key, and nothing compared it with the reservation.

**Fix.** While another key holds the UETR of a return, `transfer cancel` exits with 3, and a cancelled row has `RESERVED_UETR` in place of `DS02`. A run that has reserved the UETR for the new key cancels that key if the former one has failed.

**Rejected.** Cancelling the holder by its key hash: it can be another transaction. Cancelling the new key only if the abort arrives during the run: after a crash, the next run would pay.

**Cost.** Such a return must be cancelled on the standby first. If the first host has rejected it with `AM05`, the standby's next run cancels it too.

**Tests.** In `PaymentFileTest`: `confirmsNoCancelOfAReturnUntilItsNewKeyHasFailed` and `paysNoReturnWhoseFormerKeyIsCancelledBeforeItsReservation`.
