# An invented checkpoint stopped all stale reads

**Found by.** A review, confirmed by an independent test. One seat with a closed epoch's keys named an invented checkpoint, and no honest replica answered a stale read.

**Cause.** A replica could refute the certificate only while it held the state of that block.

**Fix.** A committed header that is no checkpoint refutes it. So does a quorum of current seats that name lower checkpoints, once the replica has the block.
If neither applies, `CheckpointValidator` executes the blocks from the last certified state up to that one on a copy of the ledger. A wrong root is then refuted, and a true one is adopted.

**Options and wrong guesses.** The header alone leaves the checkpoint blocks that were never certified. The quorum alone fails when more than `f` seats withhold it.
Remembering only the roots would not do: the attestations show the true root to everyone, and a certificate for it can be answered only with that state.
The decision's attested height refutes only the blocks above it, and faulty seats can let finality advance while they withhold the checkpoints.

**Cost.** The quorum could also refute a real checkpoint, which was [fixed later](quorum-refuted-a-real-checkpoint.md).
Stale reads are refused for 2Δ and the time to execute those blocks. The copy of the ledger stays in memory until the current epoch has a checkpoint.

**Tests.** `InventedCheckpointTest`, `StaleCheckpointTest`.
