# A report cited blocks that no replica had to keep

**Root cause.** A seat's report must cite every block that it has commit-voted, also one that the chain abandoned. Those blocks were outside the log, so nothing bounded their number safely, copied them to a new disk, or counted the missing ones.

**What prevents it.** The signer never evicts such a block, and needs at most 64 branches within the fault bound. Every replica stores and relays each seat's signed citations, fetches the blocks, and counts the missing ones in its status. `AbandonedBlockTest` has the schedules.

## A saved transfer behind 63 abandoned blocks

**Found by** a review of recovery.
A report cites 64 branches, and the signer evicted the oldest. With 11 to 14 faulty seats of 31 that control the delays, the evicted one could have a hidden commit certificate, and the recovery missed its transfers.

**Fix.** The signer refuses a commit vote that would abandon a 64th block, so a report cites every block that its seat has commit-voted and that a replay could need.
Above 31 blocks the list also drops each block whose numbers are all used in the log, or whose entries the lock's branch has with the same outcomes. The second rule needs no commit, so delays alone, under which leaders propose the same batches again, do not fill the list.

**Cost.** Availability, under the same attack. Faulty seats that control the delays for 64 views can fill an honest seat's list with blocks whose transfers then expire. That seat casts no commit vote until those numbers are used or the epoch ends, and its status says so.
With 10 silent seats, one such seat stops writes, and the banks must sign a committee change and a waiver. Before, writes resumed when the delays ended.
[A later fix](#a-full-list-of-abandoned-blocks-stopped-commit-votes) removed this cost, and refutes the next paragraph.

A first review concluded that no fix exists. It assumed that this cost is not acceptable, and with that assumption it holds for any report of bounded size:
a replica cannot forget a block while 10 seats are silent and the block's transfers are late, so it stops voting or collects without bound.

| Other option, only argued | Why not |
|---|---|
| A higher limit, or another order of eviction | The attackers add blocks with transfers of their own. |
| Submit the entries of abandoned blocks again | A late transfer is skipped, and its number stays unused. |
| Blocks cite abandoned blocks, so that the lock covers any number of them | It would remove the cost, but needs a new payload, and an epoch record without a bound on its segments. |

**Tests.** `SignerTest.reportsTheOldestOfMoreAbandonedBlocksThanAReportHolds`, and the three tests of `AbandonedBlockTest` with a full list.

## A full list of abandoned blocks stopped commit votes

**Found by** a review of [the fix that stopped the eviction](#a-saved-transfer-behind-63-abandoned-blocks), whose cost this was.
In the simulator, a seat with 63 abandoned blocks commit-voted one more that the others abandoned. With two of seven replicas stopped, nothing committed again.
A bad network alone does not fill the list, as far as the code shows: leaders propose the batches again, and gateways repeat or cancel their transfers. An entry stays only while its number is unused.

**Cause.** A commit vote was the only way to lock. So the seat had to spend the last branch of its report on a block that could still be abandoned.
**Fix.** A prepare vote also locks on its justify block if that is of the same view. The signer state keeps that certificate, and the report need not cite it, because it has no commit vote.
A prepare certificate of such a block shows that `f + 1` honest seats are locked, so every later view extends the justify block. A seat uses its last branch only for blocks up to that one.
Within the fault bound it therefore never needs a 65th. Beyond the bound it still refuses, so a report cites every commit vote as before.

Leaders supply such a block also at the limit of 256 uncommitted blocks, and do not end a view without one while 64 are uncommitted.

| Other option, only argued | Why not |
|---|---|
| Close the epoch automatically | That needs 25 seats, so the same 10 silent ones stop it. |
| Drop a block once 21 seats deny a commit vote for it | With 14 faulty seats it can still have a certificate. |

**Cost.** While a quorum needs a seat with a full list, a commit takes one more block and one more round. The signer state has format 3; formats 1 and 2 are read.
A list that 0.2.0 had filled can have a lock that no quorum shares, and then needs a committee change if that lock is abandoned.
**Tests.** `AbandonedBlockTest.commitsWithAFullListAfterAnotherBlockIsAbandoned` and `commitsWithAFullListAtTheLimitOnUncommittedBlocks`;
`SignerTest.commitVotesOnItsLastBranchOnlyUpToTheQuorumLock` and `locksOnAJustifyOfTheSameViewAcrossARestartWithoutReportingIt`.

## Disks replaced in turn lost a block that a report cites

**Found by** an independent test of the core.
With no faulty replica, one of four commit-voted a block that the others abandoned. Each data disk was then replaced in turn, with its signer state kept.
The next committee change did not end: "The reports of banks [0] cite blocks or proofs that no reachable replica supplies."

**Cause.** A new disk received the committed and the displaced blocks, but not the abandoned ones, which a signer state cites until the epoch ends.
**Fix.** A seat's status carries in turn the certificates of its abandoned blocks, and of its lock if the chain has left that. Every replica stores those blocks (`AbandonedBlockFetcher`).
A seat that fetched only its own would fail if its disk is the last one replaced. Dropping a block that nobody supplies would let delay lose a saved transfer.

**Cost.** One more certificate in the status of such a seat. A block that is already lost everywhere is requested again every 30 s, and its seat still needs a fresh one in the next epoch change.
**Test.** `AbandonedBlockTest.changesTheCommitteeAfterEachDataDiskIsReplacedInTurn`. The case on four real processes fails on 0.2.0 and passes now.
[A later fix](#replaced-disks-still-lost-cited-blocks) covers a citing seat that is down, and long lists.

## Replaced disks still lost cited blocks

**Found by** an independent test of the core, of [the first fix](#disks-replaced-in-turn-lost-a-block-that-a-report-cites).
One of four seats cited abandoned blocks, and was down with a lost disk while the other disks were replaced in turn. The next committee change did not end.
With all seats up and 63 cited blocks, 35 were lost too.

**Cause.** Only the citing seat named its blocks, one in each status. A new disk fetched about one a second, and its status did not show that any was missing.
**Fix.** Each replica stores the certificates that each seat cites (`CitationStore`), and after connecting reads every seat's lists for all seats (`CitationExchange`).
It runs 16 downloads for each sender, and its status counts those that remain. A relayed certificate evicts none, and each sender has its own queue, so a faulty seat cannot displace the others' blocks.

**Rejected, by reasoning.** Gossip of the other seats' certificates in turn takes minutes for long lists, never ends, and does not say who cites a block, so it has no bound for each seat.
Holding a node in `SYNCING` until the downloads end would let a block that is lost everywhere stop its reads.

**Cost.** Two message types in protocol version 3, a request to each seat on each connection, and one document of a certificate for each citation.
An operator who replaces the next disk within seconds, while the status still counts blocks, can lose one.
**Test.** `AbandonedBlockTest.changesTheCommitteeAfterTheOtherDisksAreReplacedWhileTheCitingSeatIsDown`.

## The status hid missing cited blocks

**Found by** an independent test of the core, of [the previous fix](#replaced-disks-still-lost-cited-blocks).
One of four seats cited two abandoned blocks and was down with a lost disk. The other disks were replaced in turn, each after the runbook's wait, and two new disks lost their links for 4.5 s.
Both were `ACTIVE` and counted no block, although they had neither. The next committee change did not end.

**Cause.** The count left out a block whose first download had timed out, and the retry came 30 s later, after the runbook's 10 s.
The count was also the last diagnosis, so a finality delay, a slow leader or a rejoining signer replaced it.
**Fix.** The count includes every cited block that is not stored, and is appended to every `ACTIVE` reason.

**Rejected, by reasoning.** A retry on each new connection only shortens the wait, and would let a peer trigger misses by reconnecting.

**Cost.** After a failed download the operator waits 30 s longer. A block that no replica has is counted until the epoch ends.
**Test.** `AbandonedBlockTest.countsACitedBlockInTheStatusUntilItIsStored`.

## Low disk space hid the count of missing cited blocks

**Found by** an independent test of disk replacements.
A node below `minimum_free_bytes` lacked a cited block, and its status had no count. That met the runbook's condition for replacing the next disk. After a first fix of the reason alone, the advice to release no funds during a finality delay was still hidden.

**Cause.** The node replaced the replica's reason and next action with its own.
**Fix.** Both follow those of the disk. `GetStatus`, which did not name the disk at all, has the same texts.

**Cost.** None.
**Test.** `NodeTest.refusesWritesButVotesWhileItsDiskIsLow` and `LowDiskStatusTest`.

## A restart dropped the downloads of cited blocks

**Found by** a review of [the stored citations](#replaced-disks-still-lost-cited-blocks), and shown in the simulator.
A replica with a new disk stored a citation and restarted before it had the block. While no peer named the block again, it did not fetch it, and its status counted none, so the runbook's wait ended too early.

**Cause.** The citations are durable, but the download queues were filled only from messages and the seat's own signer state.
**Fix.** `AbandonedBlockFetcher` queues the stored citations before its first poll.

**Cost.** One check of at most 64 blocks for each seat after a start.
**Test.** `AbandonedBlockTest.countsAndFetchesTheBlockOfAStoredCitationAfterARestart`.

## A faulty relay could fill a new disk's list of citations

**Found by** an independent reading of [the relay of citations](#replaced-disks-still-lost-cited-blocks), and then shown in the simulator. It was not run on real processes.
While a new disk was backfilling, a faulty seat answered first, and named 64 committed blocks as the citations of a seat that was down.
The new disk fetched the block that this seat really cited, but did not store its certificate, and so never named it to the next new disk.

**Cause.** A replica cannot tell that a block below its lowest height is committed. A relayed certificate evicted none, and each seat's lists were read once.
**Fix.** A relayed certificate evicts that of a block that has turned out to be committed. A replica that has read a seat's lists during a backfill reads them again after it.

**Rejected, by reasoning.** Dropping the certificates that the chain cannot place yet would drop correct citations too.

**Cost.** One more pass over each seat's lists after a backfill.
[A later fix](#a-faulty-relay-could-fill-a-list-of-citations-with-uncommitted-blocks) covers a list of 64 prepared blocks that are not committed.
**Test.** `AbandonedBlockTest.storesARelayedCitationAfterAFaultySeatHasRelayedAFullList`.

## A faulty relay could fill a list of citations with uncommitted blocks

**Found by** a review of [the eviction of relayed citations](#a-faulty-relay-could-fill-a-new-disks-list-of-citations), and shown in the simulator.
While no block committed, a faulty seat named 64 prepared blocks to a new disk as the citations of a seat that was down.
The new disk fetched the block that this seat really cites, but did not relay its certificate, also after those blocks had committed. With 60 blocks it does.

**Cause.** A citation was not signed by the citing seat, so the receiver could not tell the true one from the others.
**Fix.** A seat signs the ids of the blocks that it cites, and gossips that `CitationNotice`. Each replica stores every seat's newest notice and relays it with the certificates.
A relayed certificate that the notice names counts as the seat's own, and evicts one that it does not name. A seat's lock only rises, so the highest rank in a notice orders it, and an outdated one replaces nothing.

**Rejected, by reasoning.** Reading the lists again helps only if the named blocks commit. A list for each relay does not bound what is relayed onwards.
Counting relays fails because correct ones pass the false citations on. Refusing all unsigned citations would lose those of a seat that cannot sign, such as one that is still rejoining.

**Cost.** One message type and one signature domain in version 3. A seat signs once for each newly abandoned block, and sends about 130 bytes to each peer four times a second while it cites one, or 2.7 kB with 64.
A citation whose notice was never sent has only the earlier protection.
**Tests.** `AbandonedBlockTest.storesARelayedCitationAfterAFaultySeatHasRelayedAFullListOfUncommittedBlocks` failed before. `storesARelayedCitationAfterAnOutdatedOrForgedNotice` covers notices that were relayed and stored. It was not run on real processes.

## Replaced disks lost the block of a lock that was never cited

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
A voter that restarted between leaving the view and the next commit forgot to name the block, until [a later fix](bugs/restart-forgot-an-uncited-lock.md).

**Cost.** Nothing until a block is abandoned; then at most 10 KB to each peer every 5 s, and one download for a replica that lacked the block.
**Test.** `AbandonedBlockTest.changesTheCommitteeAfterAllDisksAreReplacedBeforeALockIsCited`.

## An unmounted archive could stop a seat that had an abandoned block

**Found by** a code review.
Only in the simulator, whose entry index threw as the file store does for a sequence file in an unmounted archive directory. The exception left the background task that prunes abandoned blocks.
A node discards its replica after such a failure, and cannot open its store until the archive is back.

**Cause.** Only the replay treated that exception as an unknown height.
**Fix.** Both use `ChainStore.findEntryHeightOrPending`. The block stays in the report until its entries can be looked up.

`readEntryHeight` would not do: on a thread that may not wait for an object store it starts no prefetch.

**Cost.** None.
**Test.** `UnmountedArchiveTest`.
