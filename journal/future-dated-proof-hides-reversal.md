# A future-dated proof left a reversal without culprits

**Found by** an independent test of the core.

**How it showed.** The banks that forked epoch 0 published a proof against themselves dated epoch 7, and the decision excluded them by it. Once the honest replicas had new disks, a reverted transfer had no reversal proof.

**Cause.** A reversal counted only proofs up to its epoch. Those were in no epoch record, and gossip compared only the number of proven keys, so a new disk never got them.
If the branch is lost too, no such proof need exist. An incident's `culprits` had the same filter.

**Fix.** Both verifiers count the proofs of the signed decision that closed the epoch, whatever their date, as a bundle already did. Those existed before the epoch closed, so they are not of a later fork.
Replicas serve them from the record. The gossiped count weighs each key by the epochs that its proof covers.

**Cost.** Verifiers and clients of 0.2.0 reject a reversal proof that needs the new rule.

**Tests.** `LaterEpochProofTest`; the vectors `reversal-with-decided-later-proof` and `reversal-with-undecided-later-proof`.
