# A feed was never confirmed again

**Found by** three independent tests: of the client library, of the HTTP gateway, and of a record of requests.
With a consumer that took 100 ms for a batch, a feed moved 49 times in 160 s, and `completeHeight` stayed at 50 while it delivered height 3,198. An HTTP feed stayed stale after one restart of the bank's replica. `reconcileBooks` never returned, and omissions went unchecked.

**Causes.** Batches that queued behind the consumer were taken for the replica's lag. Each move closed the audit. The audit's progress was not in the cursor, so a caller that opened a feed for each batch restarted it for ever.

**Fix and cost.** [The redesign](../feed-confirmation.md).

**Tests.** `FeedFailoverTest.staysAtItsOwnReplicaAndKeepsUpWithASlowConsumer` and `auditsWhileItMovesBetweenOtherReplicas`, `FeedResumptionTest.confirmsTheEventsOfACallerThatOpensAFeedForEachBatch`, and `HttpFeedTest.deliversTheEventsThatOtherReplicasOmittedDuringAnOutage`, which has two gateway processes and three replicas behind proxies that omit events.

## Related defects, from the same tests' leads

| Defect | Cause | Fix | Test |
|---|---|---|---|
| An excluded bank's feed fell ever further behind at a far replica. | A feed with a backlog never counted as lagging, and one without a seat never tried the nearest replica again. | A race while the backlog does not shrink, and the same return as to an own replica. | `leavesAReplicaWhoseBacklogGrowsOnlyForAFasterOne`, `movesToTheNearestReplicaWithoutASeat` |
| A hung own replica delayed the feed by 23 to 31 s after an epoch change. | A stream from an older epoch was never called silent, and a new epoch moved the feed back to the hung replica. | Silence has a limit of 4 s, and the feed keeps its replica. | `leavesASilentOwnReplicaAfterAnEpochChange` |
| `completeHeight` fell in a plain failover. | It used the final height of any confirmed block, which only a closed epoch requires. | It falls only after an epoch change, which the manual now says. | `keepsTheCompleteHeightOfSavedEventsInAFailover` |
| `/v1/events` returned one displaced block for each request. | A replica's batch has one. | The feed joins the batches that have arrived. | `EventFeedTest.joinsTheReversalsOfSeveralBlocks` |
| A cursor could outgrow a request line of 32 KiB with 31 seats. | Invented segments and closed epochs added to it. By calculation. | `CursorCompaction` | `CursorCodecTest` |
| A compact anchor without its records ended `FeedRelay.run()`. | The feed threw `MissingRecordsException`, which relays do not retry. | It throws `UnavailableException`. | `isUnavailableWhileTheRecordsOfACompactAnchorAreMissing` |
| A paused relay skipped events after the database had lost commits. | Another relay reached the same batch count and complete height with another cursor. | The update compares the cursor. | `FeedRelayTest.skipsNoEventAfterALostCommitWhoseBatchCountRecurs` |
| Old events repeated without `mayRepeat`. | A cursor of 0.1.0 that 0.2.0 or 0.3.0 had resumed looked exact. | Every event of a block of versions 1 to 3 is marked. | `UpgradeTest` in the node |

A rewind still repeats the reversals since the confirmed mark, because a sum cannot say which event is missing.
