# A fence left a lost order's number open

**Found by** a code review, and shown with mock replicas. It was not run on real processes.

**How it showed.** A lost order was in an uncommitted block while the relay's fence surveyed the used numbers, and a higher number was committed. The block was abandoned.
The statement had no payment, so the operator added the order again. An epoch change replayed the block, and the order was paid twice.

**Cause.** A survey counts a lower number without a receipt if `f + 1` replicas report it, and their answers include uncommitted blocks. The fence therefore sent no cancel for it, and its claim does not own it.

**Fix.** Once its claim is final, the fence surveys again, and cancels the numbers below the claim that are unused then. A replica that has committed the claim has left the abandoned block, and executes no further entry of a fenced sender.

**Rejected, by reasoning.** A receipt for each used number would read the gateway's whole history. Cancelling each number that any one replica denies would let a faulty one prevent every fence.

**Cost.** One more survey within the fence's 10 s. One faulty replica could still make the number count, so [a registry proof](fence-trusts-unproven-numbers.md) has replaced that survey.

**Test.** `OrderRelayTest.paysALostOrderOnceThatTheFenceHasSeenInAnAbandonedBlock`.
