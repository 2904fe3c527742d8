# Judging a leader by the batches that it commits

## Problem

The first rules had ten separate thresholds: a progress timeout, three view lengths chosen by a vote share, a grace period for censorship, and more.
Each answered one attack that we had seen. Reading them as an attacker gave three that they missed:

| Attack | Effect | Why the rules missed it |
|---|---|---|
| A leader gets prepare certificates, but no commit certificate | No commit for 304 s | Any certificate counted as progress, and an executed batch counted as ordered. |
| Repeated or tiny batches | 160 MB committed in 2 s; a transfer waited 12.7 s | Blocks were filled in order of arrival, and voters enforced no bound. |
| Unproven seats send timeouts in an epoch change | The change never ended | Seven timeouts, or one under a waiver, made all others follow. |

160,000 random runs had passed, because they used short views and judged liveness only after the attack.

## Options

A message-level model of 31 replicas on the reference network compared the options before any was built. It has no bandwidth and no signature checks.
Figures are its p99 in ms at 60,000 transfers a second, as the median of ten seeds.

| Question | Rejected | Chosen |
|---|---|---|
| Who leads? | A new leader for each block: 712 without faults. For each 5 s: 560, and 3,813 with stalling liars. | The leader stays: 518. |
| When does a batch's clock start? | On receipt: an origin that staggers its batch removed the honest leader in 7 of 10 runs. | With a quorum of acknowledgements: in none. |
| The deadline | 900 ms: 4,832 under all attacks on an honest leader, which was removed in every run. 1,200 ms: 3,512, also in every run. | 1,500 ms: 1,170, in no run. A censor then costs 2,078. |
| The unit | Six round trips without a floor: liars that deflate them removed the leader in 5 runs. | A floor of 300 ms. |
| When to include a batch | After its acknowledgements: 545 without faults. | On receipt: 475. |
| Withheld batches | Never penalize the origin: 1,086. | Wait until its batches are due, for 10 s: 867. |
| The order within a block | By an origin's weight in that block: 11,768, or a removed leader with unequal junk. | Fair queueing across blocks: 888 and 766. |
| The block limit | 65,536 entries: 1,202 with junk. | 16,384: 833. |
| A leader that feeds only a quorum | No fetch of proposals: 1,049. | Fetch on `f + 1` votes: 711. |
| The budget for fetches | 100,000 entries a second: 6,165 with withheld junk, and a removed leader. | 200,000: 1,269. |
| The wait in a replay | Since the last commit: a leader paced the replay at one block a second. | Since a quorum could derive the block. |

## Where the code departs from the model

- **Ten syncs of own time, not five.** The model's sync is a fixed delay. A real one first waits for the sync under way, and a batch that just misses a last block
  passes five of them. With five, syncs of 280 ms and two replicas that did not vote, an honest replica timed out at the second end of a view. Ten changes nothing for syncs below 60 ms.
- **Requesters get equal shares of the fetch budget.** The model served all requests for proposed batches first. Its liars never request anything. Real ones can
  ask for proposed batches for ever, and starve the fetches that make a batch due at the leader. Proposed batches now go first within a requester's share. Argued, not measured.
- **A backlogged replica fetches one batch at a time.** After a pause it reads the small acknowledgements before the batches, and would ask up to 20 holders for each batch that is
  already on its links. The count of missing batches cannot show this, because liars can raise it. Late arrivals from most origins can.
  In `BacklogTest` a replica that reads 900 batches 500 ms late fetched 7,707 copies without this rule, and 225 with it. Our first version still fetched most blocks whole, because the committer had a second path to request them.
- **No ancestors are fetched for the repeat rule after a snapshot.** That would make voting depend on the backfill. A voter that misses a repeat only admits skipped entries,
  and a leader avoids repeats by proposing only due batches.
- **A replica derives no replay block ahead.** It states that it can derive 16 above its committed tip, and the execution counts as own time.
- **Copies of a batch no longer count against their sender's signature budget.** Withheld junk would have used up the budgets of the honest holders.
- **A replica follows a leader's decline only after it has been ready for one unit.** Otherwise the first replica to start times out the leader that starts 10 ms later, and that timeout counts for the whole term.
- **Only an acknowledgement that follows a request cancels it.** At first any did. A restarted replica then could not fetch what it had acknowledged before, and the random simulator
  found a committee of three that stalled until the batch expired. A scripted test had shown the fault, and we had wrongly changed the test.

## Checks

With one fix taken out at a time, the random simulator found the fault at these seeds. Seeds with 31 replicas were skipped.

| Taken out | First seeds | Invariant |
|---|---|---|
| A batch waits until it commits, not until it executes | 69, 258, 312 | `PAUSE_IS_BOUNDED` |
| No seat follows timeouts in an epoch change | 23, 129, 424 | `PAUSE_IS_BOUNDED` |
| A block repeats no recent batch | 8, 13, 35 | `BLOCKS_ARE_BOUNDED` |

The third was found through late copies of honest batches, before any junk. Random runs scale junk down, so they do not test fair queueing. `JunkBatchTest` and `LeaderChangeTest` do.

In `WideAreaAttackTest`, ten liars choose who gets each batch and acknowledgement, cast no vote and time out every view. The longest wait of an honest batch was 828 to 866 ms in four runs, and the leader stayed.
Seven real processes on one machine, with the reference delays and two liars in nine modes, had a longest stall of 2.0 s.

## What remains

- A faulty leader that stays inside the deadline keeps the lead.
- [Measurements of each mode](leader-measurements.md) changed several of these rules.
- [The review](consensus-review.md) found and closed further ways to remove an honest leader.

## Withheld batches on real links

The first run of `ten-liars-peak.json` on 31 machines gave honest banks a p99 of 4.2 s, mostly from the `withhold-batches` phase. The simulator, which has no
bandwidth limit, had kept the leader. The status samples of the second run suggested two causes of removed honest leaders:

- Two leaders fell 10.4 and 10.7 s after taking over, which is the length of an origin's penalty. The batches that had reached only the leader stayed in its pool, and
  when the penalty ended it proposed 10 s of them. Now a batch that is not due after 2Δ keeps its origin restricted to due batches.
- One honest leader committed nothing after a faulty one. It had a backlog and no penalties. Now a leader takes only due batches for its first 5Δ. The backlog is due
  anyway, and after a clean handover it adds the time of an acknowledgement for 1.5 s.

Both causes were read from the trace, and the two changes were measured only together. The honest banks' p99 over all seven modes fell from 4,297 to 2,365 ms, in one run each, with other changes in between.
