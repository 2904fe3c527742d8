# A leader could withhold checkpoints

**Found by** a review of the documented limits.

**How it showed.** In the simulator, a leader that marked no block kept the lead, and there was no checkpoint after 15 s. Stale reads were as old as 256 of its blocks.

**Cause.** Voters checked only the distance in blocks.

**Fix.** A replica times out a leader whose blocks have had no checkpoint for twice `checkpoint_interval_ms` plus 5Δ, by both block time and its own clock.
Block time alone timed out honest leaders when it jumped, as after the genesis block.

**Cost.** A replica whose `checkpoint_interval_ms` is far above the others' loses the lead.

**Test.** `CheckpointFloodTest.replacesALeaderThatMarksNoBlock`.
