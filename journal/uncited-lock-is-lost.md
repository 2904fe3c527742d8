# Replaced disks lose the block of a lock that was never cited

**Found by** an independent test of the core, of [the stored citations](abandoned-blocks-of-a-stopped-seat.md).

**How it showed.** With no faulty replica, one of four seats alone locked a block, crashed, lost its data disk and stayed down. The others abandoned the block and replaced their disks in turn, each after the runbook's wait.
After that seat had returned, the next committee change stopped writes. No saved transfer was lost.

**Cause.** Only a running seat cites its lock, once the chain has left it. The prepare voters store the block, but have no certificate to relay.

**Not fixed.** These were rejected by reasoning, and none was implemented:

- A new disk could fetch the blocks that its peers prepare-voted. Without a certificate, a faulty peer can name a block that does not exist, and so block the runbook's wait. If such blocks are not counted, the wait does not cover them.
- Counting only the blocks that `f + 1` peers name misses this case: without the stopped seat and the new disk, one of the three voters remains.
- Citing every lock at once does not help a seat whose last messages are lost in the crash.

A second reader confirmed the last two reasons, but the first shows no impossibility. The wait could count an uncertified block for its first download only, which covers a cluster without faulty seats.
That was not built. Each new disk would store and relay blocks that no quorum has signed, and a bounded list of them can drop the locked one, because no peer knows which that is.
Dropping a block that all other reports omit is unsafe: with two faulty seats of four it can be saved.

The runbook now says to retain the old directories, to postpone replacements while a seat is unreachable, and how to supply a lost block.

**Test.** The expected failure `AbandonedBlockTest.changesTheCommitteeAfterAllDisksAreReplacedBeforeALockIsCited`.
`changesTheCommitteeIfTheSeatWithAnUncitedLockRejoinsFirst` and `fetchesALostLockFromARetainedDataDisk` follow the runbook in the simulator.
