# An unavailable old receipt stops a converted journal

**Found by** an independent test of the comparison of converted journals. While the object store with sequence number 0 answered 503, `transfer submit` with an intact 0.2.0 journal exited with 3. It paid once the store was back.

**Cause.** The comparison needs the receipt of every retained number before the client sends.

**Fix.** Partial. Only numbers from 0.1.0, and [skipped ones](uncompacted-journal-pays-twice.md), need the comparison, and 0.2.0 converts by a compaction, which stores the next number in the header. A header of format 2 with the next number 0 therefore needs none, if the file has every number. That is a journal that 0.2.0 created, until it has 16 MiB or 32,768 final transfers with keys.

**What cannot be fixed.** Take a journal of format 1, or a compacted one of format 2, with a final order under number 0, whose receipt is unavailable. The application submits the unknown key K.

1. It is the only journal, and number 0 paid that order. K is new, and must be sent.
2. Under 0.1.0, another journal paid K as number 0. This one got a sequence conflict, which 0.1.0 stores like a payment. Sending K pays twice.

The files and the set of used numbers are equal, and only that receipt differs. K can be any key, so every new key must wait. Skipping the numbers below `firstSequence` would disable the comparison for an application that always sets it.

**Test.** `JournalUpgradeTest.paysWithoutAnOldReceiptIfTheSecondFormatWasNeverCompacted`, and the expected failure `paysWithoutAnOldReceiptWithAConvertedJournal`.
