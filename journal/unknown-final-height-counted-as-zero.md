# An unknown final height counted as 0

**Found by** an independent test of reads under faults.

**How it showed.** All replicas were killed after a final transfer. A client called `awaitCheckpoint()` while only one had returned. Five seconds later its proven balance lacked the transfer, and was not marked stale.

**Cause.** With too few statuses and no proof from a syncing replica, `findFinalHeight` returned 0, which every checkpoint covers. By reading, the search for a paid UETR and `transfer find` would have scanned nothing.

**Fix.** A final height is current only if it reaches the claim of an active replica. Otherwise `awaitCheckpoint` leaves it unresolved, and the next answer that is not stale is compared with the final height of that time.
`findFinalHeight` also accepts `f + 1` replicas that are not syncing, so that searches keep working in an epoch change.

**Cost.** That read asks for the statuses again, and can be marked stale although it covers the earlier height.

**Test.** `UnknownFinalHeightTest`, of whose three cases two fail without the fix.
