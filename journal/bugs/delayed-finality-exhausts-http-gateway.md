# Repeats, lookups and disconnects exhausted the HTTP gateway

**Found by** an independent test of the HTTP gateway, with one of four replicas stopped. The gateway ran out of heap at about the 170th repeat of one array, and within 35,000 requests whose callers had disconnected. Polling 50 saved payments made it refuse every payment and cancel.

**Cause.** A submission stays open until it is final, and requests attached things to it that no limit counted.

| What stayed | Fix |
|---|---|
| A future for each search for a failure, three for each repeated row | `findFailure` creates none while the submission is open. |
| Timed-out futures behind a waiting one | `ResultSlot` unlinks all complete ones, at a constant amortized cost. |
| The final future of a request with `wait=saved`, with the request. Found by reading. | `SettlementWait` owns the futures and the timer, and ends them together. |
| The timer and the channel of a disconnected caller, or its bulk thread | A disconnect ends the wait. |
| A watch for each lookup | Equal receipts share one, and watches can take only a sixteenth of the limit. |

The gateway also compared its limit with a count that was 250 ms old, and could not tell a repeat from a new order. The library's registry now enforces the limit under its lock. A repeat or a cancel of an open order needs no capacity, and other cancels have a reserve of an eighth.

**Rejected.** Polling the lookup instead of a watch would end with the request, but one replica that always answers with the saved receipt would keep it undecided. Weak references to futures would lose a callback that `allOf` or `thenCompose` adds later.

**Tests.** `HttpGatewayLimitTest`, `SettlementWaitTest`, `ResultSlotTest`, `SubmissionRegistryTest` and `WatchedReceiptTest.sharesOneWatchBetweenEqualReceiptsUntilItIsFinal`.

**Ten minutes without finality.** Three of four replicas, a gateway and a library client shared three cores with a build. The gateway, with a heap of 128 MB, got 12,545 new payments, 35,000 single repeats, 267 repeats of an array of 2,000, 9,100 lookups, 548 cancels and 70,750 callers that disconnected. The library client, with a limit of 15,000, made 1.08 million repeats and 6,750 lookups with watches. Both reached their limits in the sixth minute; from then on only the cancels, one a second, made new entries. Every cancel and repeat was accepted. The table has the live heap in MiB after a full collection, in one run.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| The gateway's own replica | 48.3 | 54.1 | 60.0 | 62.0 | 63.4 | 64.4 | 61.0 | 61.2 | 61.4 | 61.6 |
| HTTP gateway | 24.7 | 25.7 | 29.7 | 30.9 | 35.1 | 35.6 | 35.8 | 35.9 | 36.0 | 36.1 |
| Library client | 22.0 | 24.7 | 27.8 | 30.9 | 33.8 | 35.6 | 35.5 | 35.6 | 35.5 | 35.5 |

The gateway's last 0.1 MiB a minute fits the cancels that fill their reserve. The replica's 0.2 MiB a minute follows new blocks: its histogram grows in cached commits, own blocks' fingerprints and the index's buffer. The run was too short to fill those. The first reading seemed to rise by 5 MiB a minute, but the serial collector's filler objects are in the histogram's total; the table omits them.

**Cost.** The builder has `setOpenLimits`. A bulk request at the limit gets its 503 after its lookups. Beyond its share, a lookup answers 202 without waiting.

**What remains.** A watch outlives its request, within its limit. A Java program that calls `getFinal()` in each repeat and never completes that future, as with `get(timeout)`, holds about 24 bytes for each until the result. At the limit `/readyz` fails, so a load balancer that follows it passes no cancel.
