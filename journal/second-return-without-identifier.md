# A second partial return was reported as paid

**Found by** an independent test of payment files. Of two equal halves in two pacs.004 messages without `RtrId`, the second was `ACSC` and unpaid.

**Cause.** Any UETR removed `MsgId` from the idempotency key. But `OrgnlUETR` identifies the returned payment, not the return.

**Fix.** Without a usable `RtrId` the key covers `MsgId`, so the second return gets the documented `AM05`. The new key cannot pay twice, because the reference is unchanged.
A journal that has the former key keeps using it, or a paid return would be `RJCT` after the upgrade. The cost is that a second half of such an earlier return still looks repeated.

**Tests.** `PaymentFileTest.rejectsASecondReturnThatDiffersOnlyInItsMessageId` and `recognizesAReturnUnderTheKeyOfThePreviousRelease`.
