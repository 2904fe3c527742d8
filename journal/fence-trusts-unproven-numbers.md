# One faulty replica made a fence leave a lost order's number open

**Found by** an independent test of [the fence's second survey](fence-counts-an-abandoned-block.md), on 6 replica processes.

**How it showed.** The database lost an order that was in an abandoned block. The fence succeeded and the statement had no payment, so the operator added the order again.
A committee change replayed the block, and the order was paid twice.

**Cause.** The fence sent no cancel for a number that a survey counted as used, and a survey proves only the highest number.
One faulty replica and an honest one that was cut off with the abandoned block gave `f + 1` answers. A faulty replica also sufficed alone, because the receipt of its highest disputed number made its whole answer count.

**Fix.** Once its claim is final, the fence asks every replica for the registry proof of its last checkpoint. It waits for one of the current epoch that includes the claim, or for those of a quorum, and cancels each lower number that none of them proves used.
Each number below the claim thus has a final entry, whatever any replica reports.

**Failed attempt.** Counting `f + 1` of only those answers that have the claim. `applied_claim_sequence` includes uncommitted blocks, so by reasoning an abandoned branch can have both the order and the claim.
A second attempt always waited for a checkpoint after the claim. An independent test showed that it timed out with a checkpoint interval of 60 s. Its test, which expected that timeout, now requires that the lost order cannot be replayed.

**Other users of the survey,** by reading. For them a falsely used number causes a lookup or a wait, and no result. `PredecessorCheck` needs the numbers that only one honest answer has, so the survey still counts them.

**Cost.** A fence downloads its bank's registry from each replica, in place of the second survey. It also [needed a recent checkpoint](fence-waits-for-a-checkpoint.md).

**Test.** `SenderFenceTest`.
