# What limits the drain of a backlog

## Problem

After a fault, 31 machines drained at 310,000 to 410,000 singly signed transfers a second, with about two of eight cores idle. No metric showed which limit was in force.
So each node now exports its window, its queues and its bytes by message type, and the testbed samples them every 2 s.

Each figure from 31 machines is of one run. Run A is `1ce26ba7`. Run B lacks the larger limit on unprepared batches, and run C has it. Both have other changes too, and slower hosts, so they isolate none. C's processors have no AVX-512.
The simulator's figures are from a scratch build whose limits were divided by 16, with a cost model for checks and execution, one seed each.

## What run A showed

| Lead | Finding |
|---|---|
| Windows reopen slowly | No. They doubled within 2 s. But a freeze shrank them from 20,400 to 1,570, because its last batches counted as late. |
| The uplink limit falls | No. It was in force at one replica at most. |
| The window's target leaves processors idle | No. The ten slowest machines had a standing queue of checks and 0.7 to 1.6 idle cores, while their workers waited for a processor. The other machines wait for the 21st. The test network's tunnel ran at 94%. |
| Block pacing caps the rate | No, a full block was followed at once. But blocks came in bursts after pauses of 200 ms. At 300,000 a second, a third of them were small remainders. |
| A drain sends a third more | Batches grew by 10%, with about 5% of copies. Most of the further packets were on the gateways' connections. |
| Honest leaders are replaced | Yes: by the deadline at the 19 fast replicas while 12 were slow, and for their distance in the middle of a drain. |

## Changes

| Change | Before | After |
|---|---|---|
| The next block follows when it is nearly full | Simulated: 31 blocks a second at 300,000; 960 to 1,060 ms from batch to commit in a drain. Run A: 31 blocks. | 21 blocks; 830 to 850 ms; the same rate. Run B: 20 to 21 blocks at 280,000. |
| An epoch change keeps the window, and a replay keeps the origins' throughput | Run A: a window of 1,570 | Run B: 14,450 |
| A started node defers larger signature tables and the recovery's warm-up until its backlog clears | Run A: they took 0.6 to 0.7 cores for 12 s. 116,000, 325,000 and 327,000 a second in the first periods of 4 s. | Run B: 65,000, 300,000 and 458,000 |
| An overloaded window opens by whole batches, and a replica waits for up to 200 ms before it fetches a copy | Run A: batches of about 360 entries while 12 replicas were slow; 1,520 bytes of requests a second in the drain | Simulated: over 490 entries. Run B: 360 bytes, at a lower rate. No gain in the rate was shown. |
| A leader may keep 2.5Δ of an origin's throughput unprepared, not 1.5Δ | Run B: prepare rounds of 420 to 490 ms; 250,000 to 450,000 due entries waited. Simulated, with such rounds: 63,000 of 100,000 a second. | Simulated: over 90,000. Run C: about 15,000 due entries waited in the same scenario. |

The last limit hid itself: a rate can rise only by the limit's time divided by the prepare round. Run A's rounds took 306 ms, so only slower hosts showed it.
Under valid entries of five faulty origins of 16, the honest origins' longest latency was the same with both limits: 480 ms, and 660 ms without the faulty votes.

## Leaders

A replica's own time explained only its own disk and processor. So the fast replicas, which are more than `f`, removed leaders for the delays of the slow ones.

| Change | Before | After |
|---|---|---|
| Heartbeats report the sync time, and the deadline follows the `f + 1`-th highest, up to 10Δ | Run A, 12 slow disks: 19 changes. Simulated: 2 and 6 in 20 s. | Run B: none, with other changes to the disks' use. Simulated: 2 and 1. |
| Four times a quorum's recent delay in acknowledging counts as own time, up to 5Δ | Run A, 12 slow replicas: 2 leaders missed the deadline, and 5 declined during the slowness | Run B: 0 and 1 |
| A distant leader stays while every quorum has a slow seat | Run A: one such change in the restart's drain left 385,000 due entries | Run B: none |

**The first two rules [were removed](bugs/slow-reports-extended-a-faulty-leader.md),** because they weakened the bound on a pause.

**Wrong guess:** the faulty seats cannot delay a quorum's acknowledgements. On simulated machines that check 3,000 entries a second, junk did, and a leader survived a pause of 2 s. Valid entries could do the same.
So the delay now counts only while no origin is heavy and `f + 1` seats report slow machines. Run B had neither condition. The extension thus needs a slow correct seat, and acknowledgements later than the bound on a pause assumes.
On those simulated machines `unequal-junk` removes an honest leader, with or without this rule.

## Tried or considered

- **A shorter pause between batches in an overload** was to avoid bursts on the links. By calculation it made 50% more batches, and so acknowledgements. Whole batches replaced it.
- **A leader that declines while its core thread limits the rate** was not built. Equal machines would pass the lead around, at 0.7 s each.
- **Restoring the origins' throughput at a restart** was not built. Up to eight origins were heavy in the first 2 s, in which the compiler limited the rate anyway.

## What remains

**The target of 500,000 singly signed transfers a second was not shown.** Run C drained 320,000 to 370,000, and the machines around the 21st had 0.5 to 0.9 idle cores.

- The processor time of a transfer on the 21st machine, 14.7 µs with the load and the tunnel. Signature checks are 3 µs of it, so a slow replica gains little by skipping them.
- In groups, the leader's core thread: 9 ms for a full block on a quiet machine, and 16 ms on a busy one. After run C's fork it ran for 63% of the time and waited for a processor for 30%, while up to 670,000 due entries waited.
- The end of each view pauses the proposals for one prepare round, 240 to 680 ms in every 10 s of a drain.
- After a restart of all, the quorum listens after 4 s and commits 2 to 3 s later. The compiler then takes 1.5 cores, and falls to 0.4 only after 8 s.
