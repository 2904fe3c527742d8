# A restart or a repair lost state that the code relied on

**Root cause.** Some state was only in memory, was written without a sync, or was assumed to match another directory or another form of a block. Each was correct until a start, a restore or a repair.

**What prevents it.** Every node syncs its log each 250 ms, and a start derives the rest from the log. A start requires the `FORMAT` file, and a restore holds the signer directory's lock.

## An observer kept final blocks in memory

**Found by** an independent test of the operator's tools. An observer reported height 22, and 15 s later its backup ended at 8. After SIGKILL it restarted there.

**Cause.** Only a signature, an epoch record, a seal or a snapshot synced the log. A node that does not vote could go ten minutes without one.
**Fix.** Every node syncs its log each 250 ms, on the sync thread. A failure reloads the replica, as after a vote's sync. This also covers a rejoining or retired replica, and the certificates that arrive after a replica's last vote.

**Cost.** At most four more syncs a second, and none if nothing was written.
**Test.** `BackupCommandTest.backsUpTheFinalBlocksOfARunningObserver`.

## A restarted replica never regained the last checkpoint

**Found by** an independent test of the core and its reads.
Three of four replicas were killed just after a checkpoint, and two started again. They kept an older checkpoint, so `account list` and `account statement` exited with 3 while the fourth was down.

**Cause.** The certificate is written without a sync. A start that lacks it executes the block without keeping its state. When gossip brought the certificate, only those of closed epochs had their state computed again.
**Fix.** `Checkpointer` also recomputes the current epoch's highest certificate, if its block is committed and its state is neither in memory nor being hashed. Another state root is a divergence, as it is for a state in memory. A rollback discards the ledger's copy.
Syncing the certificate would not help a replica that was down when it formed.

**Cost.** After 2Δ without that state, a background thread executes the blocks since the last checkpoint that the replica holds.
**Test.** `RestartSnapshotTest.regainsTheLastCheckpointWhoseCertificateItLost`, which stays at height 28 instead of 41 without the fix.

## An idle chain stalled after a restart of all replicas

**Found by** an independent test of the operator's tools. In 6 of 12 restarts nothing was committed for 13 s, and all replicas reported `NO_QUORUM`.

**Cause.** A restarted leader cannot continue its view, and without a batch no voter has a deadline.
**Fix.** It declines the view that it loaded, if it had signed a block in it.

**Options and wrong guesses.** A timeout vote of the leader alone would not move the others, who follow only `f + 1`.

**Cost.** One change of leader.
**Test.** `RestartedLeaderTest`.

## The status hid a finality delay and a wrong transport key

**Found by** an independent test of the core, and by a rerun of the operator's fault scripts.
With finality stopped for minutes, a restarted node reported a lag of 0, which resolved the paging alert. A node with a seat's replica key and another transport key said only that no peer had answered.

**Cause.** Only live commits dated the blocks that are not final. A node finds its seat by its transport key, so it took itself for an observer.
**Fix.** `Finalizer` dates the lowest such block by its header at the start. `LocalFaults` names the mismatch of the two keys until peers answer.

**Cost.** After a long stop, a node reports delayed finality until it has the peers' certificate.
**Test.** `BlockFinalityTest.keepsTheDelayAndItsAdviceThroughARestart` and `StatusCauseTest.namesATransportKeyThatIsNotTheSeats`.

## A signer state of another successor caused a false conflict

**Found by** an independent test of the runbook's "Two successors". The rejoined replica was in `CONFLICT`, and `status --all` called every halted replica unreachable.

**Cause.** The signer state's commit certificate was retained, whatever its history. The command took its own stopped runtime for a failure of the replica.
**Fix.** The certificate is retained only once the history has that epoch with the same decision. The command falls back to unverified statuses, and shows each replica's decision hash.

**Options and wrong guesses.** `Signer.isOfOtherSuccessor` is not set yet at that point, and covers only an equal epoch number.

**Cost.** None.
**Test.** `TwoSuccessorsTest.reportsNoConflictForASignerStateOfTheOtherSuccessor`, `TwoSuccessorsStatusTest`.

## The undo of a repaired block

**Found by** an independent test of the ledger. After a fork, one honest replica attested another state root than the rest, and no checkpoint was certified until it restarted.

**Cause.** The undo log found an entry's actions by its position in the block, which counts skipped entries. The replica had executed a block whole. A bit then flipped on its disk,
and the repair stored the block content-only, where the positions are lower. So the undo restored a gateway's old period before it subtracted the new period's transfers.
**Fix.** The position counts only results, which both forms share. Requesting the whole block for an undo was the other option, but a recovery would then wait for signatures, and the preview undoes
whichever form is stored. Only a replay adds actions for a skipped entry, and a replay block has one form. An undo costs one more pass over the outcome bytes.

**Tests.** `GatewayLimitTest.undoesABlockInTheFormThatItWasNotExecutedIn`, and `LedgerPropertyTest.undoesEitherFormOfABlockToOneState` with random blocks in both directions.

## A node started empty after a failed restore

**Found by** an independent test of the operator's tools. `backup restore` failed because the object store was down. The node then started at height 0, without a warning.

**Cause.** A start required only some entry in the data directory, and the restore had left its subdirectories.
**Fix.** A start requires the `FORMAT` file, which `init`, `rejoin` and a finished restore write.

**Cost.** None.
**Test.** `NodeSetupTest.refusesToStartOnAnUnfinishedRestore`.

## A backup could be restored under a running node

**Found by** an independent test of the operator's tools. After the data directory of a running node was moved, `backup restore` exited with 0. The node appended to the moved log, and the next backup was reported complete at height 10 of 44.

**Cause.** The command only required an empty data directory, whose lock had moved with it.
**Fix.** It holds the signer directory's lock, unless that directory is absent or empty.

**Cost.** None. A node whose signer directory was moved too is not detected.
**Test.** `ExportAccountsTest.refusesToRestoreWhileTheNodeRuns`.

## A rejoin accepted a missing signer volume

**Found by** an independent test of the operator's tools. `node rejoin --keep-signer-state` exited with 0 while the volume was not mounted. The replica signed from a second state, and the next mount rolled that back.

**Cause.** The command wrote the marker for a lost state whenever it found none.
**Fix.** With that option, it makes the check of `node start`, and writes no marker.

**Cost.** None.
**Test.** `NodeTest.startsWithoutStateOnlyAfterARejoin`.
