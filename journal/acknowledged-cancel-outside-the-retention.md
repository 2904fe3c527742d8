# A cancelled order resumed after an acknowledged cancel

**Found by** an independent test of the upgrade fixes.

**How it showed.** An upgraded journal of 0.1.0 stopped at another journal's cancel of its pending order. Opened with the advised `setFirstSequence`, it paid that order without a repeat if the cancel was by then outside the retention count.

**Cause.** The [filter for possibly own cancels](command-converts-with-the-default-retention.md) also omitted acknowledged ones, so `closeImportedCancels` held no key.

**Fix.** The filter keeps every imported cancel below the first sequence number.

**Cost.** If that cancel was the journal's own, its unfinished keys need a repeat too.

**Test.** `JournalUpgradeImportTest.holdsAnUnfinishedKeyAfterAnAcknowledgedCancelOutsideTheRetention`.
