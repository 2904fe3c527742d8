# A paid transaction was reported as a duplicate

**Found by** an independent test of the payment commands. Two hosts of one gateway submitted one message at overlapping times. One reported `ACSC`, the other `RJCT` with `DUPLICATE_UETR`.

**Cause.** The search of the log was newer than the journal, so it found the transaction's own payment while the journal did not know the key. `findSubmission` also returns null while the journal is being completed, and `PaymentRun` and `ReferenceCheck` took that for a new key.

**Fix.** Before it rejects a duplicate, `PaymentRun` compares the journal with the log again. Both classes use `findSubmissionByKey`, which answers only from a complete journal. If that takes too long, the row is `PDNG`.

**Cost.** One more survey of the replicas for a message with a duplicate.

**Test.** `PaymentFileTest.reportsAUetrAsPaidIfAnotherHostPaysItBeforeTheSearch`.
