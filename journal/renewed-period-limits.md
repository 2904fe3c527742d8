# Backdated blocks and renewed period limits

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
