# A final "already revoked" left the gateway valid

**Found by** an independent test of the core, on real processes. On the losing side of a fork, an operator revoked a gateway and repeated the command. The winner had used the first attempt's sequence number for another entry.
The repeat ended with a final `REJECTED_UNKNOWN_GATEWAY`, which means "already revoked", and the gateway still paid.

**Cause.** The replay skipped the first attempt, and copied the repeat's rejection. Keeping a rejection protects a payer who has paid again, and an admin entry has no such risk.

**Fix.** A replay of version 5 executes an admin entry again if it was rejected as already done. A rotation keeps its rejection, because a replay does not check its proof of possession.
Skipping the entry was the other option. It would have left a saved entry without a result, and the key valid until someone repeated the command.

**Test.** `PaymentReplayTest.executesARepeatedAdminEntryWhoseFirstAttemptIsSkipped`.

**Cost.** A displaced admin entry can change from rejected to applied. The invariant `DISPLACED_FAILURE_IS_NOT_PAID` allows that for these two outcomes.

**A mistake.** The fix left the old rule in `ModelLedger`. CI found the difference later, because few of `LedgerPropertyTest`'s random forks reach it. The model now has the rule.
