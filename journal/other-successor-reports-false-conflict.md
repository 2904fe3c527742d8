# A signer state of another successor caused a false conflict

**Found by.** An independent test of the runbook's "Two successors". The rejoined replica was in `CONFLICT`, and `status --all` called every halted replica unreachable.

**Cause.** The signer state's commit certificate was retained, whatever its history. The command took its own stopped runtime for a failure of the replica.

**Fix.** The certificate is retained only once the history has that epoch with the same decision. The command falls back to unverified statuses, and shows each replica's decision hash.

**Options and wrong guesses.** `Signer.isOfOtherSuccessor` is not set yet at that point, and covers only an equal epoch number.

**Cost.** None.

**Test.** `TwoSuccessorsTest.reportsNoConflictForASignerStateOfTheOtherSuccessor`, `TwoSuccessorsStatusTest`.
