# A rejoin accepted a missing signer volume

**Found by** an independent test of the operator's tools. `node rejoin --keep-signer-state` exited with 0 while the volume was not mounted. The replica signed from a second state, and the next mount rolled that back.

**Cause.** The command wrote the marker for a lost state whenever it found none.

**Fix.** With that option, it makes the check of `node start`, and writes no marker.

**Cost.** None.

**Test.** `NodeTest.startsWithoutStateOnlyAfterARejoin`.
