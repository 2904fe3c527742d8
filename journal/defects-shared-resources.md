# One caller could exhaust or block a shared resource

**Root cause.** A limit counted messages or calls, and not the memory or the thread time that they cause. Blocking work also ran on threads that others need.

**What prevents it.** `BoundedParser` counts a message's elements before it is parsed, and [each bank has a share of each pool](gateway-shares.md). Log output, name lookups and reads of an object store have their own threads. [Limits](../docs/limits.md) lists the bounds.

## Counting a message's elements before parsing it

**Found by** an independent test of the gateway API. One read-only gateway ended all four replicas, with heaps of 512 MB, by eight requests of 1 MiB to each.
Without a token, the same bytes in gzip stopped the reads and new submissions of every bank.

**Cause.** The requests were unknown groups, nested 50 deep. Protobuf keeps unknown fields, at about 200 bytes for two on the wire. The element limit ran after the parse, on the only I/O thread, and exempted submit streams.
The client parsed responses of 64 MiB in the same way.
**Fix.** `BoundedParser` walks the encoded message with its descriptor, and stops at a group or at the limit. Both servers and both kinds of client connection use it.
Requests drop their unknown fields. Neither side accepts compression, and a unary call parses one response.

**Rejected.** `DiscardUnknownFieldsParser` alone: empty elements of known lists expand too, and a client must keep the unknown fields of an event cursor.

**Cost.** One more pass over the tags of each message, not measured. A client in another language must not compress.
**Tests.** `SharedResourceTest` and `OversizedResponseTest`.

## Error messages and unread downloads of the operator API

**Found by** an independent test of the operator API. A body with one string of 16 MiB ended a replica with a heap of 256 MB. An unread download made the console's table of changed payments answer 503.

**Cause.** Error messages repeated their input whole, in several copies. The table and the files shared one permit, and a write had no timeout.
**Fix.** A string has at most 1,048,576 characters, a message names an array or object only by its type, and an error response is cut at 4,096 characters.
A download ends after 20 s without progress, and the table has its own permit. The timeout alone would have left the table waiting for a slow reader.

**Cost.** A table and a file can be computed at once, with up to 40 MB each.
**Tests.** `OperatorLimitsTest` and `OperatorServerTest`.

## Relayed admin entries starved other banks

**Found by** an independent test of the core. One bank sent `SubmitGovernance` calls with 256 admin entries each. Another bank's gateway got 765 of 6,000 receipts.

**Cause.** Each call became a batch at once, outside the [shares of the submit streams](gateway-shares.md). Large calls filled the replica's submission window, and small ones its 1,024 batches.
**Fix.** `AdminRelayQuota` allows each bank 16 uncommitted entries. A copy of a pending entry is dropped and does not count, so nobody can use up a bank's quota with one entry that it has signed.

**Rejected.** The queues of the submit streams answer to a stream with a token, and these calls have neither.

**Cost.** A call with more than 16 entries of one bank needs one commit for each 16. The library polls already.
**Test.** `AdminRelayQuotaTest`.

## An admin command beside a bulk command

**Found by** an independent test of the command line. Beside `account create --count 50000`, `gateway revoke` had signed again 1,679 times a minute after the other command ended, and the gateway still paid.

**Cause.** After losing its sequence number it took the next one, which the bulk command had used too, at one round trip each.
**Fix.** The first retry asks the replicas for the lowest unused number. Each later one starts at a random number, which no concurrent command is ahead of.

**Failed attempt.** A random number at the first retry. After a recovery that spends one of the admin's 65,536 intervals for nothing, and `CommandsAcrossForkTest` expects the lowest unused number.

The version with two retries passed the original case once and failed it once. Replicas report executed numbers, which beside a bulk command have no receipts yet, so the survey itself failed.
A failed survey now leads to a random number too, if the log is writable.

**Cost.** One interval for each command that loses twice or cannot survey.
**Tests.** `AdminSequenceTest` and `FaultyReplicaReadTest`.

## Scattered account numbers

**Found by** an independent test of the ledger. With 16,040 accounts whose numbers were spread over 32 bits, and the minimum heap, a recovery ended the honest replicas with an `OutOfMemoryError` at every start.

**Cause.** `SparseArray` sized a leaf by its highest offset, up to 4,096 references for one page. That was 32 MiB for a bank, and a recovery holds three ledgers, which share pages but not these tables.
Gateway ids use the same class, and every checkpoint scanned all those slots.
**Fix.** A leaf is a sorted array of its present elements. Consecutive ids are found without a search, and others in at most 12 steps. An insertion moves at most 4,095 elements.
A third level with leaves of 256 references would still take 1 KiB for a lone page. The cost is one more load for each lookup; it was not measured.

**Test.** `SparseArrayTest.allocatesInProportionToTheNumberOfScatteredElements` measured 6,576 bytes for each of 4,000 pages before, and allows 256.

## A long catch-up exhausted the heap

**Found by** an independent test of the core.
One of four seats was down for 650,000 blocks, about nine hours of traffic. With a heap of 256 MB it then ended with an `OutOfMemoryError` at every start, so finality stayed stopped.

**Cause.** A download fetched every header between the certified block and the committed tip before any block. Its bound assumed a newer checkpoint, but that needs the absent seat's signature.
**Fix.** `CatchUpWindows` follows the headers down from the commit certificate once, drops them, and keeps one block id for each window. The committer then downloads the windows in turn, so every block is still tied to the certificate by hashes.
Meanwhile the downloads of other certificates wait until their block is within one window.

**Rejected.** A smaller map of headers: a download relies on the headers that it has passed, and the committer takes a target without a header for unavailable.

**Cost.** A catch-up of more than one window fetches its headers twice. An epoch change still holds the headers of whole branches, within the limit in `docs/limits.md`; no run has combined one with such an outage.
**Test.** `LongCatchUpTest`, which holds 4,096 of 5,000 headers and fails without the fix. Random simulations with a snapshot distance of 4 use windows of 128 blocks.

**Regression.** An independent test of this fix found a seat that never caught up with `snapshot_sync_distance = 1`: each window of 8 blocks waited one gossip interval, as a download near the tip does. A window now has at least 128 blocks (`catchesUpWithTheLowestSnapshotDistance`).

## A large file exhausted the heap after it was paid

**Found by** reading, and then shown: the command began to pay 60,000 rows in a heap of 80 MiB, which cannot hold their receipts.

**Cause.** The command holds every payment with its receipt, and built both result files in memory beside them.
**Fix.** The results are streamed, and the command compares its heap with the file before it sends anything.

100,000 pacs.009 transactions with the longest identifiers ran in 344 MiB on four replicas. The first run used about 2 KiB for each. A repeat whose journal held saved receipts nearly filled that heap,
so the first guess of 3 KiB became 4 KiB.

**Cost.** 500,000 transfers need a heap of 2 GiB, although a smaller one often sufficed.
**Test.** `PaymentFileTest.sendsNothingFromAFileThatExceedsTheHeap`.

## A node refused receipts after many epochs

**Found by** an independent test based on other systems' bug reports. After 900 epochs of four seats, a receipt file exceeded the operator API's 16 MiB.

**Cause.** A file has every epoch record, so that the genesis verifies it, and `evidence submit` posted all of it.
**Fix.** The command omits the records if the node's epoch covers them, and the node verifies by its own. A client also stores the records of one response with one write, not one for each.

**Cost.** One more request. The node does not check omitted records or the list of culprits; `zinnia verify` does.

**Later.** Files [omit the records](omitted-epoch-records.md) after epoch 8.

**Tests.** `EpochRecordFilesTest.submitsAReceiptWithoutTheRecordsThatTheNodeHas` and `EvidenceSubmissionTest`.

## A blocked log reader stopped a replica's votes

**Found by** an independent test of operations, which stopped the reader of a node's standard error.

**Cause.** The core thread wrote its log lines to the pipe itself.
**Fix.** `node start` puts a queue of 8,192 writes and a thread in front of `System.err`. Logback's asynchronous appender was not used: it leaves out
libraries' own logs and uncaught exceptions, and drops lines silently.

**Cost.** Lines beyond the queue are dropped, and counted in a warning. A killed process loses the queued lines. A shutdown waits up to 2 s for them. The JVM's own native messages bypass the queue.
**Tests.** `BlockedLogTest` and `QueuedStandardErrorTest`.

## Slow lookups of other banks' names

**Found by** an independent test of the client library. While the names of two other banks failed after 10 s, `transfer get` and `account list` timed out at the gateway's own replica.

**Cause.** One pool of two threads ran the blocking lookups, and also handled every query's response.
**Fix.** Lookups have a pool of their own, which grows on demand. It costs one thread for each lookup in progress.

**Test.** `NameResolutionTest`. A test cannot slow the JVM's resolver, so it blocks the workers and expects a connection.

## A slow object store stalled live feeds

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

## Callers shared a submission's futures

**Found by** an independent test of the client library.
After one caller's `getFinal().orTimeout(...)`, a repeat of the key failed with `TimeoutException`. `ClientRuntime.close()` in a callback never returned.

**Causes.** `getSaved` and `getFinal` returned the futures that hold the library's state. `close()` waited for the end of its own event loop.
**Fix.** Each call returns a copy. `CompletableFuture.copy()` would have wrapped the exceptions that handlers get. `close()` throws on an event loop, like the other blocking calls.

**Cost.** Each call on an incomplete submission keeps a future until the result, so loops poll `isFinalResultDone()`.
**Test.** `SubmissionProgressTest`.
