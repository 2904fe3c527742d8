# The fork adversary deadlocked under a leader of the first side

**Found by** an independent test of recovery, whose `SAME_VIEW` fork never committed on the first side. The replicas were correct.

**Cause.** The partition cut the second side from the leader, so it timed out the view before the malicious replicas had agreed on the split, and `ForkAttack` dropped those votes.
A `SecondSideSigner` then could not tell that its own timeout had ended the view, and sent none for the next. An idle side stayed there until the view limit.
By then the first side had reached its own limit in the shared view and refused the proposal, while the malicious timeouts waited for its commit votes.

**Fix.** `ForkAttack` keeps those timeouts, and a signer counts them before it repeats an unanswered timeout.
Counting them at the split also works, but changed the run of a pinned seed that has no such stall.

**Cost.** The pinned seeds 83773, 528 and 3340 have an unanswered timeout of this kind, so their runs differ. The other 29 have the same event counts.

**Open.** The deadlock remains if anything else delays the second side by the whole view limit. Releasing the malicious timeouts would turn the attack into a `CROSS_VIEW` fork,
and moving the sides in lockstep would change every `SAME_VIEW` run. Neither was tried.

**Tests.** `ForkModeTest.commitsOneViewOnBothSidesEvenIfTheSecondTimesOutBeforeTheAgreement`, and as an expected failure `commitsOneViewOnBothSidesEvenIfTheSecondIsDelayedBeyondTheViewLimit`.
