# An unpaid second return was reported as paid

**Found by** an independent test of the payment commands. Version 0.2.0 left a return without `RtrId` pending, and this version paid it. An equal return with another `MsgId` was `ACSC` on a standby, and unpaid.

**Cause.** The former key lacks `MsgId`, and `Payment.selectKey` gave it to every message.

**Fix.** The run that continues a former key sends a second reservation, whose reference is derived from the former key and whose key hash from the new one. Every journal reads from it which message has the former key. Any other uses its own key, and gets `AM05`.

**Cost.** One more entry for each such return. For a return that 0.2.0 itself has paid, nothing records `MsgId`, so a second one still looks repeated.

**Tests.** `PaymentFileTest.rejectsASecondReturnAfterTheFirstHasContinuedTheFormerKey`. `rejectsASecondReturnAfterThePreviousReleaseHasPaidTheFirst` is an expected failure.
