# Later abandoned blocks evicted the lock of a stopped seat

**Found by** a review of [an earlier fix](restart-forgot-an-uncited-lock.md), and shown in the simulator. A seat locked a block and stopped with a lost disk. The others abandoned it and 256 higher blocks, and then replaced their disks in turn. No replica had the block that the seat's report cited.

**Cause.** All seats shared one list of 256 blocks, which dropped the lowest.

**Fix.** With its list, each seat reports the height up to which it has cited its own abandoned blocks. Besides the 256 highest, every replica keeps the 256 lowest blocks above each seat's height. Those of a stopped seat therefore stay, however many follow, and whatever other seats do.
A new disk takes a stopped seat's height from `f + 1` lists. A seat that lies about its own height affects only its own blocks.

**Wrong guess.** Storing the heights only with a changed list. A seat's height arrives after the blocks that it passes, so a restart of all counted 256 earlier blocks against it.

**Test.** `AbandonedBlockTest.keepsAnUncitedLockBehindAFullListOfAbandonedProposals`, with and without earlier blocks. Its lists name committed blocks in place of abandoned ones. It was not run on real processes.

**Cost.** 8 bytes for each bank in the list, which is sent every 5 s once a block is abandoned. Each stopped seat can add 10 KB. The list of 0.4.0 is still read.

**The limit.** More than 256 blocks could be abandoned between a seat's committed height and its lock, in many views without a commit. No bounded list covers that, because no other replica can tell which of them an absent seat has locked.
