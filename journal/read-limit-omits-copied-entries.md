# The simulator's read limit omitted copied entries

**Found by** a review of [the replay of claims](copied-entry-rejects-claim.md), and shown in the simulator.

**How it showed.** An abandoned block had a claim and a transfer, and the winner executed that transfer too. The replay was correct, but `REPLAY_COST_IS_BOUNDED` failed: it "read 1 committed blocks, expected at most 0".
The check was too strict, so it hid no bug.

**Cause.** `ReplayAudit.computeReadLimit` had no term for the blocks that `CopiedEntryIndex` compares.

**Fix.** The limit adds each block of the winner that has the number of a displaced entry which a displaced claim covers. That does not grow with the winner's length.
A replay with a claim that waits for an earlier replay may also scan the winner once more. That term follows from the code, and has no scripted test.

**Cost.** None in the product.

**Test.** `AbandonedBlockTest.replaysAnAbandonedClaimWhoseLaterTransferTheWinnerHas`.
