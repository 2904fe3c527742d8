# A slow object store stalled live feeds

**Found by** an independent test of the known limits. With a store that answered after 1.5 s, two feeds of old history left another bank's live feed without a batch for 25 s.

**Cause.** A batch read up to 64 archived blocks on one of the few threads that all feeds share. Queries had the same fault.

**Fix.** A task that is about to read the store gives up its turn, and the pool grows by one thread until it ends. A bank with four such tasks gets no further turn. A batch ends after 0.5 s of waiting.
Forbidding the wait and repeating the task elsewhere was rejected: some readers take a pending index page for an absent entry.

**Still open.** A replay that needs an archived sequence file waits while the store is down. Scanning the winner from peers ends at the 256 MiB that may be fetched again, and such a file is terabytes of log old.
A fix needs a peer message that asks for the height of a number.

**Cost.** About four more threads for each bank that reads archived history.

**Tests.** `PeerReadExecutorTest.runsTheGatewayTasksOfOtherBanksWhileTheObjectStoreIsSilent`, `ContentTransferTest.endsAFeedBatchAfterASlowObjectRead`. `ArchivedIndexReplayTest` is the expected failure.
