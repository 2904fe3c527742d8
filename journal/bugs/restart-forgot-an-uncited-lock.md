# A restart of its voters lost the block of a stopped seat's lock

**Found by** the review of [an earlier fix](../defects-abandoned-blocks.md#replaced-disks-lost-the-block-of-a-lock-that-was-never-cited), and now shown in the simulator. One seat alone locked a block, and stopped with a lost disk. The others left the view, restarted before the next commit, and later replaced their disks in turn. No replica had the block that the seat's report cited, so the next epoch change needed a fresh seat for it.

**Cause.** A replica kept the ids of its validated, undecided blocks only in memory. After a restart it knew just the signer's tip, which entering a view clears. So nobody named the block as abandoned, and no new disk fetched it.

**Fix.** It writes those ids to the document `undecided-proposals` with each block that it validates. Older releases ignore that document, and a store without it opens as before.

**Test.** `AbandonedBlockTest.keepsAnUncitedLockIfItsVotersRestartBeforeTheNextCommit`. It was not run on real processes.
**Cost.** One record in the log for each block, with 40 bytes for each undecided block, and no further sync.

**Left open, until [a later fix](later-blocks-evicted-an-uncited-lock.md).** The list of abandoned blocks holds 256 and drops the lowest. The lock is lost if that many more are abandoned while its seat is down, and then every other disk is replaced. `keepsAnUncitedLockBehindAFullListOfAbandonedProposals` shows it, as an expected failure, with lists that name committed blocks in place of abandoned ones. A version that really abandoned blocks ran for two minutes and kept the lock; it probably stopped before the eviction.
A longer list only moves the limit, and 0.4.0 refuses one. Dropping the highest would let one seat that is down for good keep out the lock of the next. A fix has to keep blocks for each absent seat, near the height at which it was last heard, and tell new disks that height. That is a new message, and was not attempted.

**A side effect in the simulator.** Its disk took a restart snapshot only after an even number of writes. With the new write for each block, an idle replica always had an odd number, and `RestartSnapshotTest` waited for ever. The simulated disk now never declines two offers in a row. The test is unchanged.
