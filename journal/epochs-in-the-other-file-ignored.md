# Commands ignored the epoch records in the other file

**Found by** a code review. After another chain's `FILE.epochs` was deleted, a command started from epoch 0, although the user's own file had epoch 1.

**Cause.** A command read only the files that it tried to write. It also skipped `FILE.epochs` in a read-only directory.

**Fix.** It reads both files, and then chooses the one to write.

**Cost.** The stored records are verified once more. A damaged file stops the command even if it would write the other.

**Test.** `EpochRecordFilesTest.readsTheUsersEpochsAfterTheSharedFileBecomesWritable`.
