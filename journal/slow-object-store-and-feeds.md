# A slow object store stalled live feeds

**Found by** an independent test of the known limits. With a store that answered after 1.5 s, two feeds of old history left another bank's live feed without a batch for 25 s.

**Cause.** A batch read up to 64 archived blocks on one of the few threads that all feeds share. Queries had the same fault.

**Fix.** A task that is about to read the store gives up its turn, and the pool grows by one thread until it ends. A bank with four such tasks gets no further turn. A batch ends after 0.5 s of waiting.
Forbidding the wait and repeating the task elsewhere was rejected: some readers take a pending index page for an absent entry.

**The replay.** A replay that needed an archived sequence file waited while the store was down. Scanning the winner from peers ends at the 256 MiB that may be fetched again, and such a file is terabytes of log old.
`EntryHeightFetcher` now asks the peers for the height of the number, and takes it from `f + 1` equal answers. One answer is not enough: the replay checks the block, but a wrong height starts that scan.
Version 4 removed that class, because its replay needs no entry index.
A failed read of the archive, as during a start or with an unmounted directory, takes the same path instead of discarding the replica. If no `f + 1` seats can read their index, the replay still waits for a store.

**Cost.** About four more threads for each bank that reads archived history. Two messages in peer protocol version 3, and a round trip for each number that a replay asks for.

**Tests.** `PeerReadExecutorTest.runsTheGatewayTasksOfOtherBanksWhileTheObjectStoreIsSilent`, `ContentTransferTest.endsAFeedBatchAfterASlowObjectRead`, `ArchivedIndexReplayTest`.
