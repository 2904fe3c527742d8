# An uncompacted journal of 0.2.0 paid another journal's cancelled order

**Found by** an independent test of the upgrade fixes.

**How it showed.** Under 0.2.0, one journal started at number 100, and another cancelled a key as number 0. After the upgrade, the first paid a repeat of that key. It did so too if the other journal was upgraded first, and its cancel had a key hash.

**Cause.** `JournalCheck.needsImport` imported cancels only into a journal of format 1, and no aborts or reservations.

**Fix.** Aborts, reservations and cancels with a key hash are always imported. A file of format 2 has its own and its accepted cancels since its last compaction, and the conversion keeps a record of each. So a later cancel whose number it lacks is imported too, as is [an earlier one](upgrade-ignores-cancels-and-nil-references.md).

**Cost.** Such a journal stops until `setFirstSequence` acknowledges the cancel. That includes its own cancel of a skipped number, which 0.2.0 did not record.

**Tests.** `sendsNoOrderThatWasCancelledInAGapOfAnUncompactedSecondFormat`, `stopsAtACancelInAGapOfTheSecondFormatUntilItIsAcknowledged` and `answersAKeyThatACancelInAGapNames` in `JournalUpgradeImportTest`.
