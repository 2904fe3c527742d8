# One late transfer stalled its gateway

**Found by** an independent test of the [gateway API's shares](gateway-shares.md), before their release. A gateway's clock was 15 s behind, and one transfer's deadline had passed only in block time. Its 6,000 other transfers took a median of 4,262 ms instead of 82 ms.

**Cause.** The replica refused a skipped entry after each block. The library takes a refusal for congestion: it halves its window, pauses, and sends the same entry first.

**Fix.** Released libraries do the same, so the replica changed. A late transfer loses its batch slot at once, and is refused 8 s after it was batched, as in 0.2.0. Another entry with its number, such as a cancel, replaces it. The median was then 97 ms, in one run.

**Cost.** A replica holds up to 8,192 late transfers of each bank. It refuses further ones at once.

**Tests.** `SharedResourceTest.refusesALateTransferOnlyAtItsTimeoutAndAdmitsACancelBefore` and `PendingTableTest.freesTheSlotsOfLateEntriesUpToALimitForEachBank`.
The test of the immediate refusal used a late transfer, and now uses the revocation of an unknown gateway.
