# With `timeout=0`, a final payment stayed pending in every repeat

**Found by** an independent test of the HTTP gateway, for a payment and a cancel.

**Cause.** Each repeat of a final payment is a new submission, and the timer expired before the replica could answer. A lookup's watch had the same race, and so had a bulk row that is too old.

**Fix.** A request waits up to 2 s for its first receipt, whatever its timeout. A minimum timeout would have slowed every poll while finality is delayed, and a cache of results would not help behind a load balancer.

**Tests.** `HttpGatewayTest.decidesARepeatOfAFinalPaymentWithATimeoutOfZero` and `waitsForTheFirstReceiptOfEachRowWithATimeoutOfZero`.

**Cost.** With `timeout=0`, a new payment returns when it is saved, and after 2 s in an outage.
