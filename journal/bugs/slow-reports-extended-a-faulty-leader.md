# Reports of slow machines extended a faulty leader's deadline

**Found by** a review of the changes for [slow quorums](../drain-limits.md#leaders), before the release.

**How it showed.** In the simulator, two faulty seats of seven report a stalled disk, one correct disk takes 200 ms for a sync or stalls, and the leader's proposals stop. The next leader had committed nothing after 2.4 s. By the code the deadline was up to 13Δ instead of 5Δ, and 18Δ with an overload, which valid entries of faulty origins can cause.
The manual had been reworded to assume that every correct replica is fast.

**Cause.** A replica added delays to the deadline once `f + 1` seats reported them. Those are `f` liars and one slow seat, while the liars keep voting and only the leader withholds.

**Fix.** The deadline counts only the replica's own time again, as in 0.4.0. The reports now only keep a distant leader from declining, which extends no deadline.

**Why no rule keeps the gain.** Twelve slow seats of 31 send the same reports as ten liars and two slow seats. These were considered and not built:

| Rule | Why not |
|---|---|
| Require `2f + 1` reports | Then `f + 1` correct seats are slow. Their own time already keeps the leader. |
| Extend by the measured time of the votes | With one slow correct seat, the liars decide that time, so they buy a censor its extension. |
| Extend only for a batch that is proposed or prepared | `starve-commits` proposes and prepares. The replica that it isolates can be the slow one. |
| Count only a seat whose vote for the batch's block is in its sync | A leader still gains those syncs, and the heartbeats would need a new exchange. |

**Tests.** `LeaderChangeTest.replacesALeaderWithinTheBoundAlthoughTheFaultySeatsReportStalledDisks` and `OriginCapacityTest.doesNotExtendTheDeadlineForAnOverloadAndSlowSeats`. They replace cases that expected the extension.
The test of three slow disks now expects the leader to stay at 280 ms, and commits under changing leaders at 700 ms.

**Cost.** A truly slow quorum changes leaders as in 0.4.0. These are 13 simulated replicas on the reference delays, of which five are slow. Disks ran for 40 s with two seeds, and processors for 25 s with one, paused for 65% of the time under 13,000 entries a second.

| The slow seats | Leader changes: 0.4.0; with the extension; now | p99, s | Longest stall, s |
|---|---|---|---|
| Syncs of 260 ms | 0; 0; 0 | 1.1 to 1.2; 1.1; 1.1 | 0.5; 0.5; 0.5 |
| Syncs of 450 ms | 4 to 5; 0; 4 to 5 | 2.5 to 3.4; 2.2; 2.5 to 2.7 | 1.8 to 2.4; 0.9; 1.8 |
| Syncs of 700 ms | 8 to 9; 0; 8 to 9 | 4.3 to 6.2; 3.3; 4.3 to 6.2 | 2.8 to 4.9; 1.4; 2.8 to 4.9 |
| 10,000 checks a second | 1; 0; 1 | 1.6; 1.6; 1.6 | 0.7; 0.7; 0.7 |
| 6,000 checks a second | 13; 9; 13 | 5.9; 5.0; 6.0 | 2.3; 2.3; 3.2 |

The committed entries fell by at most 3.2%. On 31 machines, [the capped disks](../slow-disks.md) synced in at most 260 ms, where the extension made no difference here. The runs of [slow disks and a slow quorum](../headroom-runs.md) had the extension, and were not repeated.
