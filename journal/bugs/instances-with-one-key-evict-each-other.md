# Instances with one key evicted each other's streams

**Found by** an independent test of the HTTP gateway, by reading. The manual lets any number of instances share a key.

**Cause.** A replica kept 8 submit streams for each gateway, and closed the oldest for a new one. The evicted client moved to another replica, where it evicted the next. Quiet clients find room until there are 8 for each replica. A busy one uses several replicas at once, so by reading 9 suffice.

**Fix.** The limit is 256. The replica's total of 16,384 streams was already shared fairly between banks and gateways. So were its buffers, except for [the queue of requests](queued-requests-exhaust-replica.md), which this change overlooked.

Clients with one key made 400 payments at 40 a second through four replicas. Each figure is from one run on three busy cores, which explains the noise with 9 clients. Every payment was saved, so the evictions delayed payments and did not stop them.

| Clients | Median and maximum with 8 streams | With 256 |
|---|---|---|
| 9 | 125 and 581 ms | 174 and 1,274 ms |
| 48 | 482 and 2,662 ms | 127 and 242 ms |

**Test.** `SessionTableTest.replacesTheOldestStreamOfAGatewayOnlyBeyond256`.

**Cost.** Streams of dead connections stay until their timeout more often. Beyond 256 busy processes, or at replicas of 0.4.0, the evictions remain.
