# A cursor did not record all that a feed had delivered

**Root cause.** A cursor has a bounded size, so it summarizes the delivered events by heights and branch tips. The feed took a passed height for passed blocks, although a branch can arrive, grow or win later.

**What prevents it.** The cursor keeps the epoch of its last withdrawal and the greatest height from which it went back, and never clears them. The feed sets `mayRepeat` whenever it cannot exclude a repeat.

## A feed delivered a reversal twice without `mayRepeat`

**Found by** an independent test of what a bank is told after a fork.
No reachable replica held a displaced branch, so the feed built a credit's reversal from its own receipt. When the branch's holder returned, the same reversal came again as a new one.

**Cause.** The feed relied on `repeated_height`, which ends with the first settled batch. A replica can get a missing branch at any later time. A new feed from the cursor of a `LostBranchException` had no mark at all.
**Fix.** The cursor stores the epoch of the last such withdrawal. Every batch with a reversal of an earlier epoch says `mayRepeat`.

**Rejected.** Clearing the mark once a replica has delivered all reversals: another replica, or the same one later, can know more branches.

**Cost.** After such a withdrawal, `mayRepeat` is also set for the first delivery of other reversals of those epochs.
**Test.** `EventFeedTest.marksALateReversalOfAWithdrawnEventAsARepetition`.

## A feed repeated a reversal under another branch tip

**Found by** an independent test of what a bank is told after a fork.
A recovery missed a branch. A replica first got the branch's start, and the feed delivered a reversal under that tip. When the rest arrived, a reopened feed delivered the same reversal under the longer tip, without `mayRepeat`.

**Cause.** A cursor records progress by a branch's tip. The listing omits a certificate that an earlier one covers, and the reader took progress only from listed branches that contain the tip. Two branches with common ancestors repeated them too if their order changed.
**Fix.** For each new listing, a branch inherits the positions of its ancestors, and those of the epoch's other branches up to their last common block. A feed with openings inherits none, because it needs the openings under each certificate.
A replica that holds only the start cannot know that the cursor's longer tip descends from it. So the library sets `mayRepeat` if the cursor has passed the reversal's height under another tip, unless the decisions list both tips.

**Rejected.** Refusing a cursor with an unknown tip: if no replica holds that branch any more, the reversals of the others would never be delivered.

**Cost.** With a missed branch, `mayRepeat` can be set for the first delivery of another branch's reversals at the same heights.
**Tests.** `OverlappingBranchFeedTest` and `EventFeedTest.marksAReversalThatAnotherBranchOfTheCursorCanContain`.

## A feed repeated a missed branch's reversals after an audit

**Found by** an independent test of what a bank is told after a fork.
A feed got 40,000 reversals of a missed branch from another bank's replica. Its own replica then started, and was current before it had that branch. The feed delivered every reversal again without `mayRepeat`.

**Cause.** The audit at the own replica had another sum, so the feed went back. Its second pass ended before the branch arrived, and only transfers were marked after that.
**Fix.** Once a feed has gone back, `withdrawal_epoch` marks every later reversal of the epochs that were closed by then. Waiting for the branch was rejected: an invented certificate would block the audit.

**Cost.** A first reversal of such an epoch has `mayRepeat` too.
**Test.** `FeedTrackerTest.marksTheReversalsThatRepeatAfterAnAuditAtAReplicaWithoutTheirBranch`.

## A feed repeated events without mayRepeat after an omission in a fork

**Found by** the simulator, with seed 9120241: 4 faulty seats of 7. It was not run on real processes.
A faulty replica omitted an event of the later winner, so the feed went back. Its second pass was on the other branch, and ended the `mayRepeat` interval at the old height. After the recovery the winner's events came again, unmarked.

**Cause.** Reaching the old height was taken for having passed the old blocks.
**Fix.** The cursor keeps the greatest height from which it went back for an omission. Every later batch with an event up to that height has `mayRepeat`.

**Wrong guess.** The seed passed on newer code, which had a fix for repeated reversals. It had only taken another path.

**Cost.** One field in the cursor. A recovery that rewinds below that height marks new events too.
**Test.** `FeedTrackerTest.marksTheEventsThatRepeatAfterItsSecondPassWasOnAnotherBranch`.

## A cursor of 0.1.0 repeats events without `mayRepeat`

**Found by** a repeat of an independent test of upgrades, with another seed.
While the replicas restarted, clients of 0.1.0 read their feeds from another bank's replica. They delivered about 55 blocks while the cursor's height stayed the same. The upgraded clients resumed from those cursors, and delivered these blocks again with `mayRepeat` false.

**Cause.** During a failover, the feed of 0.1.0 returns the last cursor of the bank's own replica with every batch. So the cursor does not say how far events were delivered. It can even be the empty cursor of the first start.

**Options.** The new feed needs a height above which the old one delivered nothing.

| Bound | Verdict |
|---|---|
| The replica's tip when the feed resumes | A claim. A lagging or faulty replica names one that is too low. |
| A fixed number of blocks | A failover can last for days. |
| The last block of versions 1 to 3 | Chosen. A replica of version 4 refuses the old library, so that library has seen no later block, and each event's certified header has its version. |

A feed that starts without a `FeedState` records that in its cursor, and marks each batch with an event of an old block. A new feed cannot be told from an old one with an empty cursor, so it gets the mark too. That costs a lookup by `EventId`, and only for old blocks.

**Not covered at first.** A cursor of 0.1.0 that 0.2.0 or 0.3.0 has already resumed has a `FeedState`. Since 0.5.0, every feed marks the events of old blocks.

## A restarted feed threw the wrong exception in an outage

**Found by** the simulator, with seed 9102731. No release had it.
A consumer restarted with a cursor of epoch 1 and without stored epoch records, while it reached no replica. `readBatch` threw `InvalidDataException`, which callers do not retry, instead of `UnavailableException`.

**Cause.** Once every replica has failed, the feed asks whether a recovery has displaced its cursor. That needs the cursor's epoch.
**Fix.** A history that ends before that epoch has no such recovery. That has no cost.

**Test.** `EventFeedTest.reportsAnOutageAfterARestartWithACursorOfAnUnknownEpoch`; `SeededRunTest` has the seed.

## A feed stayed at a faulty replica, and called its heights complete

**Found by** the simulator, with seed 407784: 2 faulty seats of 4. The bank's own replica committed blocks but kept reporting `NO_QUORUM`. Its feed lacked 14 events, with a current `completeHeight` and no stale mark.

**Cause.** Two decisions were one. The feed chose a replica for its latency, and only a return to the own replica started an audit. So a replica that stayed stale, degraded or lagging never confirmed anything. And the batch repeated the claims of whichever replica supplied it.
**Fix.** `completeHeight` and `isStale` now follow the confirmed mark, and `deliveredHeight` has the old meaning. An audit needs a replica that holds the feed's block, not one that is current.
A feed at another replica audits at its own every 20 s, in the background. After a difference, or after 120 s without a confirmation, it is pinned to its own replica until an audit and any second pass have ended. Only a refusal, silence or 15 s without progress ends a pin earlier.

**Rejected.** A confirmation by `f + 1` other replicas: the books are promised with up to 18 faulty seats of 31. A pin every 30 s without a background audit was built first, in 8978abba: a replica that is 13 s behind would stop its feed for as long each time.

**Cost.** While a bank's replica is down, its feed delivers events but is stale, and `reconcileBooks` waits. A slow replica still reads each block for its feed.
**Tests.** `FeedFailoverTest.getsOmittedEventsFromAnOwnReplicaThatNeverRecovers` and the seed. The simulator now also fails a run in which an event first arrives below an earlier `completeHeight`.

## The testbed took the cursor's height for delivered events

After the fork of ten minutes, the checker reported that a feed lacked blocks below its cursor. While another replica supplies the winner, the cursor's height is still that of the confirmed, displaced block:
`EventFeedTest.keepsTheCursorOnADisplacedBranchWhileAnotherReplicaSuppliesTheWinner` reproduces that. The recorder now stores `completeHeight`, so such a feed fails as not current.
