# An obsolete decision that was reported as in force

**Found by** independent tests of payments and of recoveries. A bank was suspended and resumed, and the signed suspension was submitted again. The command said that it had taken effect, and the bank kept paying.

**Cause.** A repeated approval gets its first receipt, and the command took those receipts for the present state.

**Fix.** With the receipts, a current replica says whether its committed state has the approved suspension or credit limit, also that of a funding account. The command asks every seat about the last approval of its quorum,
so each replica that answers has executed the decision. It needs `f + 1` equal answers, and "replaced" wins, because a lagging replica still says "in force".
It compares values, not versions, so a later decision with the same effect makes nothing obsolete. A proof under the state root would disclose the bank's registry to a caller without a key.

**Cost.** `proposal submit` must reach `f + 1` replicas, and waits up to 5 s for a silent one.

**Test.** `MemberControlsTest.reportsARepeatedDecisionAsObsoleteOnceALaterOneHasReplacedIt`.
