# The status hid missing cited blocks

**Found by** an independent test of the core, of [the previous fix](abandoned-blocks-of-a-stopped-seat.md).

**How it showed.** One of four seats cited two abandoned blocks and was down with a lost disk. The other disks were replaced in turn, each after the runbook's wait, and two new disks lost their links for 4.5 s.
Both were `ACTIVE` and counted no block, although they had neither. The next committee change did not end.

**Cause.** The count left out a block whose first download had timed out, and the retry came 30 s later, after the runbook's 10 s.
The count was also the last diagnosis, so a finality delay, a slow leader or a rejoining signer replaced it.

**Fix.** The count includes every cited block that is not stored, and is appended to every `ACTIVE` reason.

**Rejected, by reasoning.** A retry on each new connection only shortens the wait, and would let a peer trigger misses by reconnecting.

**Cost.** After a failed download the operator waits 30 s longer. A block that no replica has is counted until the epoch ends.

**Test.** `AbandonedBlockTest.countsACitedBlockInTheStatusUntilItIsStored`.
