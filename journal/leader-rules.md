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

## The rules with their constants

The manual summarizes these rules of 0.4.0.

### The unit

One unit sets every timeout: **Δ** is the round trip to the nearest quorum, the least of three pings, but at least 300 ms. It doubles after `f + 1` leaders
have failed or `n` have declined, up to 16 times its value. It halves after 10Δ under one leader with every wait below 2Δ. The `Timeouts` record lists each timeout with its reason.

### Batches

1. Every replica acknowledges each batch that came from its origin or has `f + 1` acknowledgements once it has checked the signatures, in a heartbeat to all within 40 ms, and holds it until
   it commits or for 100Δ. With `q` acknowledgements a batch is **due**, and it is **owed** once `q` say that it came from its origin, or 5Δ after it became due.
   If its origin's quota is full, a batch with `f + 1` is acknowledged
   without being held, and fetched again once it is due. A batch of the latest 256 blocks is not acknowledged.
2. A replica fetches a missing batch that is proposed or has `f + 1` acknowledgements, and a missing proposal of this or the previous view that has `f + 1` votes. It waits 20 ms, or twice as long as
   the batches of most origins have recently been late. It then asks one near holder that has answered before, and otherwise three every 40 ms. Those answer after a random delay that grows with
   the batch's size, so that the first copy can cancel the others. Under a backlog it always asks one.
3. A batch *weighs* its entries plus 32. It *costs* 0.4 for each entry, 0.6 for each signature, and 32. An origin's *throughput* is the cost of its entries that committed in the last 5Δ and were not skipped, divided by that time.
   The leader includes batches on receipt, by fair queueing of the origins' weight, while an origin's proposed but unprepared cost is below 8,192 or 1.5Δ of its throughput. It proposes every 50 ms, and at once after a full block or in a replay.
4. Every voter may have to fetch a batch that is not due. So the `f` origins with the most such cost in uncommitted blocks have together at most what the
   leader can serve to all in 2Δ, which is 4,000 at 31 seats. Δ of each origin's throughput is exempt, up to 16,000 in all. The leader takes only due batches of an origin for 5Δ after taking over, for 10 s after `f + 1` voters fetched one,
   and while one is still not due after 2Δ. A relayed batch must be due too.
   Each batch names its origin's previous one, which the leader takes first. It waits for that for at most Δ.
5. Outside a replay, a block is invalid if it weighs more than 16,384 or repeats a batch of its 256 nearest ancestors in the epoch. After a restart from a snapshot,
   a replica checks only the ancestors that it has executed, and proposes only due batches until it has executed 256.
6. An origin is **heavy** while its uncommitted cost exceeds 1,024, plus twice the median origin's, plus 5Δ of its throughput. So only junk, a sudden rise or a long queue makes it heavy. All heavy origins share a cost of 16,384 in each `timeout_unit_ms`, which pays for checks and copies. A replica whose own batches are acknowledged late allows an eighth of that.
   A check does not wait for that rate if the batch is proposed, has `f + 1` acknowledgements, or keeps the origin's checked cost below the level. One other batch is checked at least every 1.5 s.
7. A hit in the payment index reads the disk, so each receiver adds 8 to the batch's cost in its own queues and in rule 6. Hits never make a block invalid.

### Timeouts

An origin's **wait** starts when its oldest uncommitted batch became owed, or when the leader took over. Other batches do not count, because a faulty origin can delay their spread.
The wait never exceeds the time in which the origin's
latest 8,192 of weight committed, so neither junk nor overload counts against the leader. In a replay the only wait is that of the oldest block that `q`
seats have derived. When a replica reaches a quorum again, it waits for any commit under the present leader, because the broken connections have lost proposals and votes.
A replica that is catching up has no waits, and none expires while it still has committed blocks to execute. A replica times out when:

- a wait exceeds both 5Δ, and 3Δ plus the replica's own time: its last ten syncs, and executing up to `n` × 8,192 of weight;
- the leader is silent for 1.5Δ, disconnected, ignored for invalid messages, proven faulty or declining, or proposed an invalid block;
- the view is 10Δ past its 10 s, or the leader's block times have lagged for 10 s;
- the leader's blocks have had no checkpoint for 5Δ plus 10 s, or plus twice `checkpoint_interval_ms` if that is longer, outside a replay;
- the backoff has stayed raised for 50Δ under this leader, which could otherwise keep it so;
- `f + 1` seats have timed out since this leader took over, in any of its views. The replica then votes for no last block.

A replica that has timed out in view `v` does not vote for the last block of view `v + n` either, so a leader that was timed out cannot take the lead back.

A replica declines to lead while it is stopping, catching up, without its payment index, unable to sign or in a disk sync that has taken Δ longer than its mean (at most 2Δ), and while it lacks UDP to a quorum although `q` seats have it.
It declines while most seats are not slow, if it has been slow for 0.9 s: paused for over 60 ms at a time, or checking the batches of most origins later than a quorum.
It also declines a view in which it proposed before a restart, and at the end of its view if most seats have measured a round trip to a quorum that is 20 ms shorter.

In an epoch change no seat follows the timeouts of others, since any number of them may be faulty. There the wait starts when a seat holds sufficient reports and their branches.
A timeout never unlocks a replica and is never evidence, so delay cannot look like guilt.
