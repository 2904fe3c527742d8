# A changed prediction of the winner stopped replicas

**Found by** a review, and shown by an independent test of the limits on real processes. Faulty banks changed gateway limits 280,000 times on one branch. The first reports predicted that branch, and a later one selected the other. The honest replicas then stopped with "cannot undo".

**Cause.** `RecoveryPreview` undid its copy of the ledger without checking the undo limit, as the committer does.

**Fix.** At the limit the preview gives up, and the committer does the work.

**Test.** `ControlsAcrossForkTest.changesTheExpectedWinnerAfterItsBranchHasOverflowedTheUndoLog`.

**Cost.** Such a recovery executes the winner only after the decision.
