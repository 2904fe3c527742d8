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

What is left is flat. The next candidates are fewer messages (sending a batch just before the leader's next proposal, so that batches can be rarer
at the same latency) and a gateway protocol lighter than gRPC, which also costs the load generator 85 µs for each transfer.
