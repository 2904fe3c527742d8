# A replica that had stored the winner took a snapshot instead

**Found by** the run of a ten-minute fork with 200 million accounts on 31 machines.

**How it showed.** Two replicas of the losing side fetched the winner late. Each rolled back and then downloaded a state, for 56 and 120 s, and afterwards the whole payment index. One had not signed again when the run ended. Both logged that their heap of 16 GiB was short, and neither exited.

**Cause.** The choice of a snapshot measured from the committed tip. The rollback moved that from height 12,809 to 1,088, so a checkpoint of the new epoch looked 12,000 blocks away, although the winner was stored. An active download stops the commits, so the replica never caught up from its store. Faster replicas had committed the winner before any such checkpoint existed.

The heap was probably short for the same reason. By calculation, the chunks and the downloaded state added 4.2 GB to the checkpoint, the winner's ledger and the keys of both branches.

**Fix.** `Committer.getStoredTip` is the winner from the moment when its branch is stored, and the choice measures from there.

**Test.** `ReplayCaseTest.takesNoSnapshotAfterItsRollbackIfItHasStoredTheWinner`. The run on 31 machines has not been repeated.

**Wrong guess.** The first test had three honest replicas, and passed without the fix: they certify no checkpoint while one is behind.

**What is left.** The choice ignores the size of the state. [A restart](snapshot-after-restart-in-recovery.md) needed a second fix, which replaced `getStoredTip`.
