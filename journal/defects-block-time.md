# Block time was assumed never to fall

**Root cause.** A new epoch may [correct a future block time](block-time.md), so time can fall, and a range of times need not be one range of heights. Searches, statements and period limits assumed a single rising clock.

**What prevents it.** `BlockTimeRule` lets time fall only from a parent that is ahead of the clocks. Searches go epoch by epoch, and a statement whose ends are ambiguous is refused.

## Backdated blocks and renewed period limits

**Found by** a reading of the time rules, and confirmed by independent tests on real processes. With two of four clocks 400 days behind at an epoch's start, a gateway with a limit of 100 paid 500 in 40 s, and a transfer with
yesterday's deadline executed. A patched leader did the same with 2 faulty seats of 7. Without any fault, a change of the period from 7 to 9 days renewed a limit too.

**Causes.** An epoch's first block had no lower bound, so that a new epoch could repair a future time. `Allowance` took an earlier period for a new one. It also dropped a sum whose period had begun before the new, longer one.
**Fix.** `BlockTimeRule` lets time fall only from a parent that is ahead of the clocks, and only to them. The leader judges by the `f + 1`-th latest clock and the voter by the `f + 1`-th earliest, so no correct leader's time is too early.
Under rule version 3 the sum moves into an earlier or a longer period instead of being dropped.

- The leader's choice can be too late for the voters, if liars equivocate and a correct clock is wrong too. That would stop the epoch for good, so after `f + 1` failed leaders the parent's time is accepted.
  Accepting it at once would let one faulty leader carry a future time into the new epoch.
- The check was in the voter, which sees only proposals. A stored parent is validated with its child and gets no vote of its own, so the check is now part of that validation.
- Never moving a sum back would block a gateway until the future date that it had once paid at. So a transfer moves it also when the limit rejects that transfer.

**Cost.** After a repair of a future time, what a gateway last paid in that future counts in the period of its next transfer. More than `f` seats can still renew a limit, by moving time.
**Tests.** `BlockTimeTest.votesForNoBackdatedFirstBlockOfAnEpoch` and `keepsTheTimeAtAnEpochStartWhileMoreClocksThanTheFaultBoundAreBehind`; `GatewayLimitTest.keepsTheSumWhenBlockTimeFalls` and `keepsTheSumWhenALongerPeriodBeganAfterTheShorterOne`.

## Statements after a future block time

**Found by** a reading of the time rules, and confirmed by an independent test. Three of four clocks were 400 days ahead for seconds, and a new epoch corrected the time. Every later statement with `--from` and `--to` was empty, with exit code 0.

**Cause.** The search took the first epoch whose last block was late enough, so each time in those 400 days gave the first future block. The client accepted it, because its parent was earlier.
**Fix.** The search finds each block at which the log passes the time, and takes the one that is nearest to its parent. The block that does not exist yet is a candidate too.
Clamping a closed epoch's times to the start of the next was the first idea. It would empty every earlier statement after a backdated start, which a chain of 0.2.0 can have.

A faulty replica could still prove the other block. So the client checks each epoch boundary, and if time fell across the requested one, `f + 1` replicas must name one block.

**Cost.** One more request for each epoch after the block.
**Tests.** `BlockTimesTest.ignoresAFutureTimeThatTheNextEpochCorrected`, which replaces a test that expected the wrong block, and `TimeSearchTest`.

## Statements and searches when two epochs have the same times

**Found by** an independent test of the [fix for a future block time](#statements-after-a-future-block-time). All clocks were 50 s ahead during a transfer, and a new epoch corrected the time.
Once that time had passed again, the statement around it was empty and an earlier one listed the transfer, both with exit code 0. `transfer find` missed it too.

**Cause.** The commands turned a range of times into one range of heights, although its blocks need not be consecutive.
**Fix.** `transfer find` also scans each other epoch's blocks of the range, and returns only transfers of the range. A statement's balances exist only between consecutive blocks,
so it is refused if a transfer of its accounts would be on the wrong side of either end. `--to-height` then selects the blocks, with `--after-height`.
Refusing every range that block time passed twice was rejected: one block that is 400 days ahead would stop statements for 400 days.

**Cost.** Requests for the headers at the ends of later epochs, and a binary search and a scan in each overlapping epoch.
**Tests.** `FallenBlockTimeTest`, `TimeOverlapTest` and `BlockTimesTest.takesTheLaterEpochIfBothPassATimeWithRegularGaps`.

## A statement had transfers after its end

**Found by** an independent test of the payment commands: a statement that started shortly before `--to` had up to 98 later rows, which the next day's statement repeated.

**Cause.** It found no final block at `--to`, then waited for a checkpoint, and closed there.
**Fix.** The checkpoint comes first. If no replica then has a block at `--to`, the checkpoint's own verified header must precede it. `transfer find` does the same. That costs one block proof.

**Test.** `FaultyReplicaReadTest.endsAStatementAtATimeThatPassesWhileItWaitsForTheCheckpoint`.

## A restart with a late clock hid a finality delay

**Found by** `BlockFinalityTest.keepsTheDelayAndItsAdviceThroughARestart`, when an unrelated change gave the restarted replica another random clock offset.
In the simulator, with finality stopped for 30 s, 10 of 12 restarts reported a lag of 0.

**Cause.** The start dated the lowest block that is not final by the node's wall clock alone, so a clock behind block time gave no age.
**Fix.** It uses the later of that clock and the committed tip's time.

**Cost.** None known.
**Test.** `BlockFinalityTest.keepsTheDelayThroughARestartWithAClockThatIsBehind`.
