# Replaced disks lost the block of a lock that was never cited

**Problem.** With no faulty replica, one seat alone locked a block, crashed, lost its data disk and stayed down. The others abandoned the block and replaced their disks in turn.
After that seat had returned, its report cited a block that no replica had, and the next committee change stopped writes. No saved transfer was lost.

**Cause.** Only a running seat cites its lock. The prepare voters store the block, but have no certificate to relay.

| Option | Result |
|---|---|
| Cite every lock at once | The seat's last messages are lost in the crash. |
| Drop a block that all other reports omit, or that all seats lack | Unsafe: with more than `f` faulty seats it can be saved, and an old disk can still supply it. |
| A new disk fetches what any peer has prepare-voted | One faulty peer can make it store junk, or wait for a block that does not exist. |
| A new disk fetches what `f + 1` peers have prepare-voted | Of four seats, without the stopped one and the new disk, one voter remains. |
| The same, but a seat also names what `f + 1` others name | Chosen. |

We first rejected the whole approach for the fourth row. The mistake was to count the names only when a disk is new.
A prepared block has `q - f >= f + 1` running, correct voters when it is abandoned. So every running seat names it within two gossip intervals, long before a disk is replaced, and each new disk names it again.

**What remains.** A list holds 256 blocks, and every replica drops the lowest, so that the lists converge. The lock is lost if 256 higher blocks are abandoned while its seat is down and before the disks are replaced.
A voter that restarts between leaving the view and the next commit forgets to name the block.

**Cost.** Nothing until a block is abandoned; then at most 10 KB to each peer every 5 s, and one download for a replica that lacked the block.

**Test.** `AbandonedBlockTest.changesTheCommitteeAfterAllDisksAreReplacedBeforeALockIsCited`.
