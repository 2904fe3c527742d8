# An upgraded journal pays a changed repeat without a reference twice

**Found by** an independent test of the upgrade fixes.

**How it showed.** Under 0.1.0, one journal paid a key with the nil reference, and another continued with `setFirstSequence`. After the upgrade, the second repeated the key with a deadline and paid it again. So does an uncompacted journal of 0.2.0 with a gap.

**Cause.** Since [the fix of a false receipt](upgrade-answers-a-new-order-without-a-reference.md), `ClientJournal.mayHaveExpired` treats each such transfer as possibly the journal's own, so it matches only equal values. For a journal of 0.1.0 this is a regression.

**Fix.** None yet. Proposed, and not attempted: from `expiredEndSequence` on, also keep the transfer in the `NIL_TRANSFER` index, with a second flag.

**Cost.** With that fix, every new key would need a reference until the transfer expires.

**Test.** The expected failure `JournalUpgradeImportTest.sendsNoRepeatWithADeadlineOfASkippedTransferWithoutAReference`.
