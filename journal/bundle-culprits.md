# A bundle without culprits was valid

**Found by** an independent test of the auditor's tools.

**How it showed.** The banks that forked epoch 0 published a proof against their own keys, dated epoch 7, and the decision excluded them by it. One of them emptied the unsigned proofs of a bundle, which stayed valid and named nobody.

**Cause.** The verifier dropped every proof of a later epoch, to keep another fork's culprits out, and required no minimum.

**Fix.** The proofs of the signed decision always count. If a saved block is displaced and at most `f` seats are proven, the verdict says `with missing culprits`.
Calling that bundle invalid was rejected, because an honest replica can hold a late branch before its proofs.

**Test.** `LaterEpochProofTest`.
