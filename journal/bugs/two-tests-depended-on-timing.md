# Two tests depended on the timing of their run

## `LaterEpochProofTest`

**Found by** a build in which one node gets every peer message 1,500 ms late.

**How it showed.** Both honest nodes stopped with "Epoch 0 has two successors", and the test timed out.

**Cause.** Five of seven seats are proven, so each of the other two is a sufficient set by itself. If one timed the other's view out, both decided. The product is right: five is beyond the bound for one successor.

**Fix.** During the epoch change, node 1 gets only statuses until the epoch record arrives. It then never holds the proof without the record, so only node 0 can decide, at any speed. No assertion, timeout or seat count changed. Node 1 no longer votes on the decision, which no assertion required, since node 0 never needed its vote.

| Rejected | Why |
|---|---|
| A longer timeout unit | It only moves the limit. |
| Four culprits, so that both nodes are needed | The lost branch needs a quorum of five signers, all proven. |
| Stop node 1 during the change | It would not get the certificate by gossip in the open epoch, which one case tests. |

**Test.** With the delay of 1,500 ms, `provesTheReversalOfALostBranchByTheDecision` failed before the fix. After it, that case and both of `marksTheIncidentOfALostBranchAtEveryReplica` passed (one run each).

## `PromiseCheckerTest.findsALookupThatMissesAnOrder`

**Found by** a run on three busy cores.

**Cause.** It turned the run's own lookups into misses. Those are random, about two a second, and the checker skips each one at a height of the fork. So some runs had none that could fail.

**Fix.** It plants a lookup of a paid order above every height of the run. The assertion is the same.

**Cost.** None. No product code changed.
