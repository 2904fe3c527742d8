# An invented checkpoint stopped all stale reads

**Found by.** A review, confirmed by an independent test. One seat with a closed epoch's keys named an invented checkpoint, and no honest replica answered a stale read.

**Cause.** A replica could refute the certificate only while it held the state of that block.

**Fix.** A committed header that is no checkpoint refutes it. So does a quorum of current seats that name lower checkpoints, once the replica has the block.

**Options and wrong guesses.** The header alone leaves the checkpoint blocks that were never certified. The quorum alone fails when more than `f` seats withhold it. Both together still refuse reads; that is the safe side.

**Cost.** If a quorum missed a real checkpoint and no longer holds its state, they serve the previous one, marked stale.

**Test.** `InventedCheckpointTest`.
