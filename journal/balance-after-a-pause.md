# An old balance after a replica's pause

**Found by** an independent test of the reads. A replica was paused while a transfer became final. For up to 0.4 s after it resumed, `getAccount` gave the old balance without the stale mark.

**First cause, fixed.** After a long pause, a read began in `NO_QUORUM` and ended in `SYNCING`, which has no mark because it refuses reads.
Reads of a balance, a gateway and a transfer now check the status that their answer states, and are refused. It costs one status refresh for each read of a gateway. The test is `SyncingReadTest`.

**Second cause, fixed.** After a pause below the stall timeout, the replica is still `ACTIVE` and does not know what it missed. That also happened after 1 of 15 pauses of 6 s.

**Fix.** `ReadIndex`: a read waits until a quorum, asked after it arrived, has named locks that the replica has committed. Otherwise it is marked stale after 3 s. That covers accounts, gateways, transfers, listings, block proofs and the start of a feed.
The library's survey of used numbers asks a quorum itself, so it sets `without_confirmation` and is as fast as before.

**Options.** A mark after two idle block intervals would only shorten the window. Asking for committed heights would miss a block that only one replica has committed; a quorum holds its lock.
Taking the highest answer would need certificates, or one liar could stop all reads. A refusal at the timeout would give no balance at all during a stall.

**Cost.** A read takes a round trip to a quorum and up to one commit longer, and one caller's consecutive reads are at least 20 ms apart. While a replica is `ACTIVE` and nothing commits, a read takes up to 3 s; in `NO_QUORUM` it [does not wait](balance-reads-in-an-outage.md).
Two messages in peer protocol version 3, at most 50 rounds a second for each replica.

**Tests.** `CatchUpReadTest`, `ReadIndexTest`, `ConfirmedReadTest`.
