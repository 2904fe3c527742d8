# An old balance after a replica's pause

**Found by** an independent test of the reads. A replica was paused while a transfer became final. For up to 0.4 s after it resumed, `getAccount` gave the old balance without the stale mark.

**First cause, fixed.** After a long pause, a read began in `NO_QUORUM` and ended in `SYNCING`, which has no mark because it refuses reads.
Reads of a balance, a gateway and a transfer now check the status that their answer states, and are refused. It costs one status refresh for each read of a gateway. The test is `SyncingReadTest`.

**Second cause, open.** After a pause below the stall timeout, the replica is still `ACTIVE` and does not know what it missed. That also happened after 1 of 15 pauses of 6 s. No fix was written.
A mark after two idle block intervals without a commit would only shorten the window. Asking a quorum before each read would close it, and make each [wait in an outage](balance-reads-in-an-outage.md).
`CatchUpReadTest.marksABalanceThatLacksAFinalBlockAfterAShortInterruption` is an expected failure.
