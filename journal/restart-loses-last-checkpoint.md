# A restarted replica never regained the last checkpoint

**Found by** an independent test of the core and its reads.

**How it showed.** Three of four replicas were killed just after a checkpoint, and two started again. They kept an older checkpoint, so `account list` and `account statement` exited with 3 while the fourth was down.

**Cause.** The certificate is written without a sync. A start that lacks it executes the block without keeping its state. When gossip brought the certificate, only those of closed epochs had their state computed again.

**Fix.** `Checkpointer` also recomputes the current epoch's highest certificate, if its block is committed and its state is neither in memory nor being hashed. Another state root is a divergence, as it is for a state in memory. A rollback discards the ledger's copy.
Syncing the certificate would not help a replica that was down when it formed.

**Cost.** After 2Δ without that state, a background thread executes the blocks since the last checkpoint that the replica holds.

**Test.** `RestartSnapshotTest.regainsTheLastCheckpointWhoseCertificateItLost`, which stays at height 28 instead of 41 without the fix.
