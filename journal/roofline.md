# Where a transfer's CPU goes

The goal is 12 µs for each transfer and replica, so that 31 replicas and the load generator fit 32 cores at 60,000 a second.

| Item | Lower bound | Basis | Measured at 45,000 a second |
|---|---|---|---|
| Gateway signature | 2.7 µs | The verifier alone on an idle host | 4.2 µs |
| Peer messages, 104 a second to and from each of 30 peers | 0.9 µs | 13 µs for each paced TLS message | 3.0 µs |
| Execution and results tree | 0.4 µs | Two cache misses, three SHA-256 compressions | 0.7 µs |
| State root | 0.2 µs | 80 MB every 5 s at 1.7 GB/s | 0.6 µs |
| Disk | 0.4 µs | Kernel time for 50 sync rounds and 7.3 MB a second | 0.4 µs on the sync thread |
| Own gateways, 1/31 of all transfers | 0.9 µs | 26 µs for each gRPC message pair | 1.4 µs |
| Compilation and collection | 0 | | 2.2 µs, falling during a run |
| Votes, certificates, storage indexes and the rest | | | 2.6 µs |
| Sum | 5.5 µs | | 15.1 µs |

The measured column is one CPU profile of one replica, scaled to the run's total; the split of socket time between peers and gateways is approximate.
Fixed costs shrink at 60,000 a second. Disk bandwidth (225 MB/s of about 2 GB/s) and memory are not the limit.

Everything runs 1.5 to 3 times slower than alone, because the 32 virtual cores share caches and execution units, and each replica
wakes about a thousand times a second with cold caches. A quarter of verification is waiting for table entries.

| Step, in order | Effect |
|---|---|
| Library verifier (baseline) | 145 µs at 5,000 a second; 60,000 would need over 62 cores |
| Fixed-key verifier | 26,737 saved a second of 60,000 offered; see [JVM options](jvm-options.md) |
| Gateway ids no longer collide in a `ConcurrentHashMap`; the key remembers its table | Key lookup from 2.9% to 1.1% of the samples |
| Preload the middle cache line of unaligned table entries | Preloading and staging from 11.0% to 9.4%, at 1.5 times the rate |
| Cheaper checkpoints, shorter penalties | See [checkpoints](checkpoint-bursts.md) |
| 20 ms batches and 40 ms blocks, Parallel collector, later fetches | First run that held 60,000 a second: 12.6 µs, p50 738 ms, with 31 of 32 cores busy |

## The second pass

Single runs on a machine that other jobs also used (1 to 5 cores), so neighboring rows differ by less than the noise unless stated.

| Step, in order | Rate | p50 / p99, ms | µs |
|---|---|---|---|
| Start, 30 s measured | 60,000 | 2,017 / 9,175 | 11.8 |
| [Fetch from neighbors](packet-loss.md); two runs | 40,000 | 547 / 974, 564 / 1,124 | 18.8, 18.5 |
| [Intervals of 40 and 60 ms](intervals.md), [long views](view-duration.md), [gateway sockets off the consensus thread](gateway-path.md) | 55,000 | 600 / 1,395 | 14.1 |
| The load generator on ZGC, the compiler at a low priority (both undone) | 55,000 | 1,093 / 5,616 | 14.1 |
| Deferred checks and polls (below), [thread priorities](jvm-options.md), [balances in place](ledger-state.md) | 55,000 | 498 / 822 | 12.9 |
| The same, with the load generator on the Parallel collector; two runs | 60,000 | 523 / 1,123, 562 / 1,842 | 12.2, 12.4 |
| Segments of random size, slower state hashing, request pacing | 60,000 | 527 / 829 | 12.3 |

- **CPU for each transfer is elastic.** A replica used 0.74 cores at 40,000 a second and 0.80 at 60,000: a loop that runs less often handles more for each wake-up. So the
  first row's low figure means an overloaded machine, and only latency shows a gain.
- **Deferred checks.** Signatures stream 7 KB of tables each through the caches, which leaves the socket code cold. With four option sets in one run, the consensus thread used 0.542 cores
  unchanged, 0.521 when it checked at most every 15 ms, and 0.502 when it also polled its sockets only at its timers. A 240 KB base table on top of the first gave 0.527.
- **All replicas sealed a segment at the same moment,** every 9 s, and the 4 core-seconds of indexing tipped the machine into a backlog of several seconds.
- **Pinning** each consensus thread, each process, or groups of four to processors changed nothing that exceeded the noise.
- **The disk was the wrong suspect.** A vote leaves 8 to 10 ms after its sync is requested, but a write takes 0.3 ms. The rest is waiting for a processor, five times for each sync.

| Share of a replica's CPU at 60,000 a second | |
|---|---|
| Gateway signatures; a third of that is waiting for table entries | 43% |
| Peer sockets, TLS, decoding and votes | 17% |
| Its own gateways, without their signatures | 11% |
| Execution, results tree and commit | 12% |
| Disk, indexes and state root | 7% |
| Compiler and collector | 4% |

The replicas need 23 cores and the load generator 4.7. At that load each of a transfer's ten or so passes through a thread waits about 10 ms, which is the distance to the p50 target.
The p99 is mostly the first seconds: the compiler still takes 2 cores when the full rate begins, and a replica that falls behind gains little on the others. It verifies every batch
even if a certificate already covers its block. Skipping that is the next candidate.

## With the datagram transport

One CPU profile of one replica in the standard network test: `heavy-loss`, 60,000 a second, a machine of its own with 6 cores, 23.3 µs in all.

| Item | Lower bound, µs | Measured, µs | What the difference is |
|---|---|---|---|
| Gateway signatures | 2.7 | 5.0 | Two thirds are cache misses in the tables |
| Peer sockets and the emulation's timer | 1.5, for 16,000 datagrams a second in both directions at 6 µs | 8.4 | Waiting and waking 2.0, receiving 2.8, building packets 1.7, sending 1.4 |
| Core: messages | | 1.7 | 22,500 acknowledgements a second take 0.7 |
| Core: execution, commit and timers | 0.4 | 2.8 | Its tasks run after each of the peer threads' rounds |
| Own gateways | 0.9 | 2.1 | About two TLS writes for each transfer |
| Disk, indexes and state root | 0.6 | 1.2 | |
| Compiler and collector | 0 | 0.9 | |
| The rest, mostly the core's wake-ups | | 1.2 | |

The profile showed that the testbed copied each datagram and sent it from a timer even with `"wan": "none"`, so every earlier figure of that test includes this. It now passes them through.
The peer threads now poll at their timers, as a single thread did before. Neither change has been timed in that test.

Candidates that remain, by their size:

- Status messages are 6 kB each, four times a second to each peer: 12% of the bytes between replicas. Most repeat a certificate that the peer has.
- A heartbeat names each batch by its digest. A sequence number for each origin would replace 750 map updates a second for each peer by 25 array updates.
- A cold JVM: on one machine the compilers take 6 cores 15 s after the load begins, and 1 core a minute later. Replicas that share a machine do not use the start-up cache.

One machine is far from 9 µs; see [the overload](overload.md#each-step-on-one-machine) and [the later profile](one-machine.md) for its figures.
