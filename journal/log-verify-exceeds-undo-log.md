# `log verify` crashed on a long displaced branch

**Found by** an independent test of [the fix that caused it](log-verify-skips-replayed-signatures.md).

**How it showed.** After a fork whose losing side had 280,000 reservations, `log verify` ended with "cannot undo height=68" on every honest log.

**Cause.** The verifier undid the branch, but the undo log had discarded its oldest blocks.

**Fix.** The undo log discards nothing above the fork while the verifier is on a displaced branch. A copy of the ledger would need a snapshot, which a fork during a replay does not allow.

**Cost.** The command's heap grows with the reservations and claims of one displaced branch. Replicas keep the bound.

**Test.** `ContentTransferTest.verifiesALogWhoseDisplacedBranchExceedsTheUndoLog`.
