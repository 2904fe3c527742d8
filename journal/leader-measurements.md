# The leader rules on real links, mode by mode

## Problem

One p99 over all modes, 2,365 ms for honest banks, said nothing about its cause, and two rules had had no attacker's reading. We split the report by phases, and
ran three standard network tests. A temporary build also logged the stages of each own batch, and the reason of each timeout, which every node now logs.

| Run | Code | Profile | Cores | Faulty replicas |
|---|---|---|---|---|
| 1 | Before | `heavy-loss` | 4 | Those of `ten-liars-peak.json` |
| 2 | Changes 1 to 3 and 5 below, and the new signature queue | `reference` | 6 | The same |
| 3 | All | `heavy-loss` | 6 | The best connected: all of US east, and three in Europe |

Phases lasted 4 to 14 s, so a p99 is close to the worst moment of a mode. The runs differ in more than the code, so no change was measured alone on real links.

| Honest banks' p99, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `withhold-batches` | 2,310, leader removed | 589 | 671 |
| `no-votes` | 823 | 811 | 733 |
| `junk-batches` | 1,589, removed | 1,425 | 1,204 |
| `costly-entries`, just after the junk | 671 | 1,089 | 856 |
| `unequal-junk` | 2,686, removed | 3,112, removed | |
| `forged-junk` | 10,223, removed | 3,129, removed | |
| `withheld-junk` | 9,895, removed | 4,358, removed | |
| `starve-commits` | 4,554 | 1,728 | 1,875 |
| `censor` | 3,932 | 2,506 | 2,686 |
| `slow-leader` | 2,998 | 2,146 | 2,277 |
| Syncs of 280 ms | 7,733, removed | 4,259 | |

In run 1 `forged-junk` began with the backlog of `withheld-junk`, and the failures had doubled the unit before the three faulty leaders.

## Changes

1. **Bound the proposed weight that is not due.** The penalty for withholding begins after the harm. An origin could give only the leader 16,000 entries, and 20 voters then fetched them from it, at
   200,000 a second: 1.6 s from one origin, against each new leader. In `WideAreaAttackTest` ten such origins removed the leader, with waits of 2.3 s; with this change and the next they are 0.8 to 1.2 s.
   We rejected a bound for each origin, which would be 400 and so make a large bank always wait, and one for all, which honest load alone exceeds. The bound is on the `f` heaviest origins.
   It costs a bank with batches of thousands of entries the time of an acknowledgement. That cost was not measured.
2. **Only a batch that a quorum has from its origin starts a wait.** With change 1 the burst still removed the leader: the junk became due by copies, which had used up the fetch budget.
   A correct origin reaches every correct replica itself, so nothing is owed for the others. This also ends waits for batches that replicas acknowledged without holding.
   Decoys in most quotas had not removed the leader in our script, but by reading could have. The price: an origin that lacks a link to a correct replica can be censored, if the faulty seats stay silent.
   A separate share of the fetch budget for proposed batches did not help, with 1,131 against 1,073 ms, and was dropped.
3. **Own time is the last ten syncs.** The median followed slow disks only after 1.4 s, when the first deadline had passed. A leader then declined whenever jitter took one sync from 280 past 300 ms.
4. **No wait expires behind a known commit.** In run 2 one slow machine timed out six leaders while it had executed no uncommitted block, so it was probably behind. And with ten faulty timeouts one is enough.
   The replicas that voted for a block are not behind it, so a faulty leader gains no time.
5. **A leader is distant if most seats are 20 ms nearer.** The rule asked for a quorum, so the two best seats of South America stayed, at a median of 454 against 385 ms.
   Run 2 used a margin of a tenth, which also moved the lead on a local network. In run 3 such a leader passed the lead on after one view.
6. **A leader that keeps the backoff raised is replaced after 50 units.** Halving by time alone would make `f + 1` correct leaders fail again on a slow network.
7. **Block times must lag for 10 s without a break.** One late block, after a clock was set, removed a correct leader.

The five reasons for taking only due batches are now one time for each origin, and the age of its oldest batch. The reason of an unreachable origin is gone, since change 1 bounds its cost.

## The last 100 ms without faults

From run 1, with a leader in US east, for a bank in Asia, in ms. Clocks differ between machines, so the first two stages are added.

| Stage | Mean | Physical delay |
|---|---|---|
| From the batch to the proposal's arrival | 276 | 220, and 30 for half a block interval |
| To the prepare certificate, with the execution | 35 | 10 |
| To the commit | 114 | 120 |
| Then to finality | 260 | |

The mean is near the floor. The tail comes from the batch and block intervals, up to 100 ms together, and from the end of each view: the leader proposes nothing for one round trip in every 10 s, which is 1.2% of the time.
Pauses for garbage collection were 20 to 110 ms.

| Phase of 8 to 10 s | p50 / p99 | p99 to final | Cores |
|---|---|---|---|
| Blocks every 60 ms | 389 / 536 | 798 | 1.50 |
| The same without finality | 380 / 507 | | 1.44 |
| The 2 s after it, with finality again | 382 / 511 | | 1.55 |
| Blocks every 40 ms | 374 / 489 | 765 | 1.57 |
| Blocks every 30 ms, batches every 20 ms | 362 / 491 | 790 | 1.77 |

We chose 50 ms, which gave 516 and 745 ms in run 3. Finality adds at most 2.4% to the median. Its effect on the p99 is within the noise of such short phases, between 1% and 6%.

## Not changed

- **Rushed empty blocks.** We expected a leader to reset every voter's waits by pushing each 64 blocks behind in turn. In `LeaderChangeTest` it is replaced within 3.5 s, probably because the rotation slows its own blocks.
  What remains is a cost in processor time and disk, below that of junk.
- **Ancestors after a snapshot.** A repeated batch needs `f + 1` correct replicas that do not know it, and then costs leader changes for at most 256 blocks. `RepeatAfterSnapshotTest` covers one.
- **Large junk.** Ten origins drove the machines to 200,000 entries and over 400 Mbit/s. A leader owes them 55,000 a second, and with a margin could not give them less than 90,000.
  Slowing heavy origins would also slow the backlog after a recovery. Slowing those with skipped entries stops only the modes that we wrote, and a leader can make an honest origin's entries duplicates.
  Change 4 removes the first cause of the leader changes in run 2, but was not run against these modes. [A rate limit](heavy-origins.md) followed.
