# An unavailable old receipt stops a converted journal

**Found by** an independent test of the comparison of converted journals. While the object store with sequence number 0 answered 503, `transfer submit` with an intact 0.2.0 journal exited with 3. It paid once the store was back.

**Cause.** The comparison needs the receipt of every retained number before the client sends.

**Fix.** None. Two were rejected without a trial, because they can pay twice. Skipping the journal's own numbers misses the sequence conflicts that 0.2.0 converted from 0.1.0. Skipping the numbers below `firstSequence` disables the comparison for an application that always sets it.

**Test.** `JournalUpgradeTest.paysWithoutAnOldReceiptWithAConvertedJournal`, an expected failure.
