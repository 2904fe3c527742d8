# An idle chain stalled after a restart of all replicas

**Found by.** An independent test of the operator's tools. In 6 of 12 restarts nothing was committed for 13 s, and all replicas reported `NO_QUORUM`.

**Cause.** A restarted leader cannot continue its view, and without a batch no voter has a deadline.

**Fix.** It declines the view that it loaded, if it had signed a block in it.

**Options and wrong guesses.** A timeout vote of the leader alone would not move the others, who follow only `f + 1`.

**Cost.** One change of leader.

**Test.** `RestartedLeaderTest`.
