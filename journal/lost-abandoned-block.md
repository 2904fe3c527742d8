# Disks replaced in turn lost a block that a report cites

**Found by** an independent test of the core.

**How it showed.** With no faulty replica, one of four commit-voted a block that the others abandoned. Each data disk was then replaced in turn, with its signer state kept.
The next committee change did not end: "The reports of banks [0] cite blocks or proofs that no reachable replica supplies."

**Cause.** A new disk received the committed and the displaced blocks, but not the abandoned ones, which a signer state cites until the epoch ends.

**Fix.** A seat's status carries in turn the certificates of its abandoned blocks, and of its lock if the chain has left that. Every replica stores those blocks (`AbandonedBlockFetcher`).
A seat that fetched only its own would fail if its disk is the last one replaced. Dropping a block that nobody supplies would let delay lose a saved transfer.

**Cost.** One more certificate in the status of such a seat. A block that is already lost everywhere is requested again every 30 s, and its seat still needs a fresh one in the next epoch change.

**Test.** `AbandonedBlockTest.changesTheCommitteeAfterEachDataDiskIsReplacedInTurn`. The case on four real processes fails on 0.2.0 and passes now.
[A later fix](abandoned-blocks-of-a-stopped-seat.md) covers a citing seat that is down, and long lists.
