# A feed said that it was current while it was behind

**Found by** an independent test of the HTTP gateway. With `timeout=0`, `/v1/events` returned no events and `stale: false`, although a payment had been final before the request. The Python example takes such a response for the end.

**Cause.** A batch covers at most 64 blocks, and `stale` described only the replica. By reading, two more cases had the same effect: a replica that had not finished an epoch change, and a gateway that answered from a feed which it had kept open, whose last batch could be older than the request.

**Fix.** A replica sets `has_more_blocks` in a batch that ends below its tip. The library marks a batch as stale then, and also while reversals remain or batches are queued. Before the gateway returns an empty and current response from a kept feed, it opens a new one, whose first batch a quorum confirms.

**Rejected.** Setting the view's `stale` instead: version 0.4.0 of the library leaves such a replica, and a list of reversals fails there. Comparing the cursor with the view's height: a final feed is always below that.

**Tests.** `HttpFeedTest.reportsNoEndOfTheFeedBeforeAnEarlierPayment`, and `FeedResumptionTest.isStaleUntilItHasReachedTheTip` and `isStaleUntilItsReplicaHasFinishedTheEpochChange`.
**Cost.** An empty long poll needs one more round trip to a quorum. A replica of 0.4.0 does not set the field, so the gap remains until it is upgraded.
