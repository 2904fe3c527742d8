# A full list of abandoned blocks stopped commit votes

**Found by** a review of [the fix that stopped the eviction](evicted-abandoned-block.md), whose cost this was.

**How it showed.** In the simulator, a seat with 63 abandoned blocks commit-voted one more that the others abandoned. With two of seven replicas stopped, nothing committed again.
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
