# Receipts after a fork

**Problem.** With [lookups](displaced-receipts.md), the fork of ten minutes still had its last successor 196 s after the heal, and its backlog cleared only after 87 s. The targets are 90 and 60 s.
No trace of that run existed. The causes below come from a profile of `growth-fork` on 31 machines, from four replicas on one machine, and from the code.

## The limit

For 18 million displaced receipts of 2,000 gateways, at 17 replicas. Up to 8 million are kept, and then each is alone in its block.

| Work | For each receipt | For the busiest machine |
|---|---|---|
| Find the id in the payment index | 6 µs | 1.6 million ids: 3 s on three threads |
| Read and hash the winner and the replay, once | | 37 million entries: 5 s on three threads |
| Send a kept receipt | 1,200 bytes before, about 780 now; calculated | Two excluded banks: 900 MB, or 15 to 28 s |
| Send a replayed receipt | About 420 bytes, mostly to the replica's own bank | |
| Verify it, and complete its futures | About 11 µs | 1.2 million: 7 s on two loops |

So the uplink decides, and the successors can be complete 20 to 30 s after the backlog.

## Changes

| Cause | Change | Its own gain |
|---|---|---|
| Each id opened a run's file and waited for every filter alone. That was two thirds of the sweep's time. | A request's ids are one query. | 8.4 to 2.1 core-seconds at one replica of `growth-fork`; one run each, on different hosts |
| A near replica sends successors faster than a loop verifies them. New receipts waited behind them, on every stream of that loop. | `SuccessorQueue` keeps them unverified, and the loop takes them when it has nothing else. | See below |
| The audit completed all resolved blocks in one task: 540,000 submissions of a busy gateway. | Background tasks of 1,024. | None shown, with at most 9,000 for each gateway. It stays for the busy ones. |
| A proof repeated the certified header, which precedes the shared suffix. | `shared_word_mask`, if the caller asks for it. | With 10 transfers a second for each gateway, 29% of the bytes of kept receipts and 1 to 2% of replayed ones |
| A task of 32 blocks gave a sparse gateway 10 receipts for each certificate. | 128 blocks. | Half as many whole proofs for each byte sent |
| Hundreds of TCP connections got the successors at once. A stream with too much unread was passed, and its blocks were read again. | `LookupPacer` sends at least 32 MB/s to other banks, and more while the peers' links have no queue. The sweep waits for it. | Not measured alone: the emulated gateway links have no bandwidth limit. |
| The gateway verified a displaced block's certificate again, and the fork's proofs for each block. | The proofs once for each answer, and the certificate not again. | That was 0.6 core-seconds for 1,400 blocks, in a profile of one load shard. |
| Each gateway scanned all its blocks three times a second, also during the fork. | A scan only after some block was resolved, and questions only about the first 1,024 of an open epoch. | The scans were about 14% of the loops' samples after a fork of 100 s. |

### The latency of new transfers meanwhile

Four replicas and the load shared four cores of a busy machine. 130 gateways on one loop had 600,000 displaced receipts, and sent 2,000 transfers a second after the heal.

| | The highest p99 of 2 s once the backlog has cleared, ms | Receipts replaced after writes resumed, s |
|---|---|---|
| Neither the queue nor short tasks | 3,555; 1,827 | 7.0; 5.3 |
| Both, with a timer for each client | 2,408 | 6.9 |
| Both, with one background queue for each loop | 807; 844 | 7.1; 5.7 |
| The same without `SuccessorQueue` | 3,195 | 7.0 |
| The same without short tasks | 819 | 6.7 |

**Wrong guess:** that short tasks suffice. With a timer for each client, one turn of the loop still ran 130 of them, and a transfer needs several turns.
Above 3 s a gateway leaves its replica, and then repeats its lookups elsewhere.

## On 31 machines

`growth-fork`, one run each, in seconds from the heal. The first three rows had different hosts and other changes too, and the third had slower processors.

| | Backlog cleared | Receipts replaced | The sweep at one replica, core-seconds |
|---|---|---|---|
| Before | 26.3 | 39.3 | 13.3 |
| Without the background queue | 66.8 | 58.2 | 4.9, in a profile that ended before the sweep did |
| With it | 39.6 | 50.1 | 8.4 |
| Release 0.4.0, on the machines of the previous row | 42.7 | 54 | |

In the second and third the backlog took longer, so the sweep paused for all of its 30 s or nearly so, and then needed 5 to 15 s. **Both times the leader declined about 2 s after it began.** In the third, the feeds began with it, and the log fell to 185,000 to 264,000 a second for 12 s.
The sweep took about two cores there. It now runs one task at a time unless 40% of the machine is idle, as in [the later runs](headroom-runs.md). On four replicas, the receipts then took 7.1 s from the resumption of writes, in one run.

The fork of ten minutes is among [the later runs](headroom-runs.md). If a pause of 30 s precedes its sweep, the gateways' timeout of 48 s can expire at honest replicas, and they then repeat their remaining lookups elsewhere.

## Rejected

| Option | Why |
|---|---|
| One lookup stream for the gateways of a process. Their receipts would share paths, at about 160 bytes each. | It helps the testbed, and no bank whose gateways are separate processes. |
| Omit the content and the two roots that a gateway can compute. | 16% of a kept receipt, for a second encoding of headers and results. |
| A smaller HTTP/2 window instead of the queue. | It would also limit a file of payments on a far link. |
| Sweep during the backlog, at a low priority. | Priorities do not protect the uplink, and ids that arrive over 25 s would cause many passes. |
| The sockets' buffer limit of 212,992 bytes as a cause. | Submit streams set no buffer size, so the kernel's own tuning applies. |
