# A return was reported as finally rejected, and never sent

**Found by** an independent test of the payment commands.

**How it showed.** A return whose `RtrId` equalled its `OrgnlTxId` lacked funds. Its funded retry without `RtrId` was `RJCT` with the first one's receipt.

**Cause.** Release 0.2.0 gave both forms one key, so the command also looks up that former key. It took any receipt there for one of 0.2.0, although the key is also the present key of the first form.

**Fix.** A former receipt counts only if it has a sequence number, or is no transfer and the chain began before 0.4.0. The second case is an old order that was cancelled during or after its import.

**Test.** `ReturnTest.sendsTheRetryOfAFailedReturnWhoseIdEqualsTheOriginalTransactionId` and `reportsADuplicateAfterAPaidReturnWhoseIdEqualsTheOriginalTransactionId`. Two older tests imitated 0.2.0 with new entries, and so required the bug. `JournalImportTest.reportsNoSecondReturnAsPaid` covers their cases on the real old data.

**Cost.** One read of the first block's header, if a former key is cancelled.
