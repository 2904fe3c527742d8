# A replica that restarted with stored blocks took a snapshot

**Found by** reading the code after [the neighbouring fix](snapshot-after-rollback.md).

**How it showed.** In the simulator, a replica of the losing side restarted after its rollback, and lacked one block of the winner. It downloaded the state. So did one that restarted in a catch-up. Neither was run on real processes.

**Cause.** The choice of a snapshot measures from the highest block that needs no download. The first fix kept that block only in memory. A start also cuts off the committed blocks above the commit certificate, although they stay stored.

**Fix.** `StoredTip` counts the winner's stored blocks once its headers are linked, wherever the missing ones are, and takes the tip that a start has cut off. The choice waits for that count.

The height of the highest stored block was no option: a lagging replica stores the newest proposals, and would never take a snapshot.

**Tests.** `ReplayCaseTest.takesNoSnapshotIfItRestartsAfterItsRollbackAndLacksOneBlockOfTheWinner` and `takesNoSnapshotIfItRestartsWithStoredBlocksAboveItsCertificate`.

**Wrong guess.** The second test first passed without the fix, because the simulator executes the stored blocks before a checkpoint arrives. A damaged block now stands for that time.

**Cost.** A replica that is up to 65,536 blocks below the start of the current epoch fetches their headers before it takes a snapshot, for at most 10 s. A second restart in one catch-up forgets the blocks that the first one cut off and that were not committed again.
