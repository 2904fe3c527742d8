# A fence times out without a recent checkpoint

**Found by** an independent test of the order relay.

**How it showed.** With a checkpoint interval of 60 s, `getNextSequence()` was 0 before the chain's first checkpoint, and with 80,000 orders since the last one. A run after the next checkpoint succeeded.

**Cause.** The fence needed a checkpoint of the current epoch. It then sent a cancel for each number that was used since, asked for no newer proof, and had 10 s for everything.

**Fix.** The fence ends once its claim is final and each lower number has a registry proof or a final receipt. No unproven answer shortens that list, so answers only decide when the cancels start: after a quorum's, with or without a checkpoint.
It asks for newer proofs every second, and drops the cancels that they make obsolete. A closed epoch's checkpoint counts if a quorum of the newest committee names it.
It cancels the lowest 16,384 numbers at a time, and each newly proven number restarts the 10 s.

**Cost.** A fence that makes progress can take more than 10 s. Meanwhile it downloads its bank's registry from each replica every second.

**Tests.** In `SenderFenceTest`: `finishesBeforeTheFirstCheckpoint`, `continuesBeyondTheTimeoutWhileFinalReceiptsArrive` and `needsNoReceiptOfANumberThatALaterCheckpointProves`.
Without the check of the epoch, `cancelsANumberThatOneReplicaProvesAtACheckpointOfAClosedEpoch` pays the lost order.
