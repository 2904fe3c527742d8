# An uncompacted journal of 0.2.0 pays another journal's cancelled order

**Found by** an independent test of the upgrade fixes.

**How it showed.** Under 0.2.0, one journal started at number 100, and another cancelled a key as number 0. After the upgrade, the first paid a repeat of that key.

**Cause.** `JournalCheck.needsImport` imports cancels only into a journal of format 1.

**Fix.** None yet. Proposed, and not attempted: an uncompacted file of format 2 has all its own and accepted cancels, so import a cancel whose number it lacks.

**Cost.** With that fix, such a journal would stop until `setFirstSequence` acknowledges the cancel.

**Test.** The expected failure `JournalUpgradeImportTest.sendsNoOrderThatWasCancelledInAGapOfAnUncompactedSecondFormat`.
