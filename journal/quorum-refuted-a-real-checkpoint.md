# A quorum refuted a real checkpoint

**Found by** a review of the documented limits, and reproduced in the simulator.

**How it showed.** One of seven honest replicas got the confirmations of an epoch's last checkpoint, at height 26. In the next epoch's freeze it named that certificate, and another replica kept serving stale reads from height 14.

**Cause.** A replica that no longer held the state took [a quorum of lower checkpoints](invented-checkpoint-stops-stale-reads.md) as proof that the certificate was invented. That quorum can have missed it.

**Fix.** A replica that has committed the block above its own checkpoint computes the state again, whatever the quorum names. It then adopts or refutes the certificate.

**Cost.** An invented certificate for an uncertified checkpoint block now also stops stale reads while a quorum answers, for 2Δ and the time to execute those blocks.

**Test.** `StaleCheckpointTest.servesTheLastCheckpointAlthoughAQuorumMissedIt`. Its first form passed without the fix, because replicas keep the state of their last attested block.
