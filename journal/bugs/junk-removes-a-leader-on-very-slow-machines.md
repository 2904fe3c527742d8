# Junk removes an honest leader on very slow machines (open)

**Found by** a simulated test of [the deadline in an overload](../drain-limits.md#leaders).

**How it shows.** Seven simulated replicas check 3,000 signatures a second, and two send `unequal-junk`. The honest leader was replaced once in 15 s, and the longest wait was 2.5 s. At 6,000 it declined once, and at 10,000 and 20,000 it stayed. One seed each.

**Cause.** One junk batch takes such a machine 0.8 to 2.7 s, so the own time is above the 2Δ that the bound on a pause assumes. In the trace only the leader missed its deadline, and with the two faulty timeouts that is `f + 1`.
By the code, a voter counts its checks of a proposed batch as own time. A replica that has checked the batch earlier, as a leader must, counts nothing while it waits for those voters.

**Options, only argued.**

| Option | Why not |
|---|---|
| A leader never times itself out | Any voter that has checked the batch early is in the same position. |
| Count a batch's earlier checks, or the other seats' | Junk or reports would then [extend a faulty leader's deadline](slow-reports-extended-a-faulty-leader.md). |
| A leader proposes no large batch of a heavy origin | It is owed once a quorum has it, so the voters would time the leader out for that. |

**Test.** `OriginCapacityTest.keepsAnHonestLeaderUnderUnequalJunkOnVerySlowMachines`, an expected failure.
