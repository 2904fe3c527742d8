# A replica that had just been partitioned set the final height

**Found by** an independent test of [the fix for an unknown final height](unknown-final-height-counted-as-zero.md).

**How it showed.** A client reached one replica of seven, and called `awaitCheckpoint()` in the second after that was partitioned. When the partition ended, its proven balance lacked a final credit for about 3 s, without a stale mark.

**Cause.** One active status made the height current, and a status needs no confirmation by a quorum.

**Fix.** Without a quorum of active statuses, `awaitCheckpoint` reads a block, which a quorum must confirm, and then takes the height again. Otherwise the height stays unresolved.

**Cost.** A client that reaches fewer than a quorum makes one more read and asks for the statuses twice. With two of four replicas hanging, an independent test measured 20 s instead of 10 s.

**Test.** `UnknownFinalHeightTest.takesTheHeightAgainIfOnlyOneReplicaWasActive`.
