# The payment index

## Problem

The ledger must know whether a bank has used an id or paid a reference. The default retention has 2^31 such keys, which fit neither the heap nor a snapshot.
The answer must be exact, survive a rollback of any depth, and need no block, because old blocks may be archived or not yet fetched.
The targets were 1.5 µs of processor time for a transfer with both keys, and 3 bytes of memory for a key, at a billion keys. **The memory target is met. The time is 2.3 µs.**

## Options

A prototype measured the first four at a billion keys on a faster machine, and RocksDB at a third of that.

| Option | µs for each key | Why not |
|---|---|---|
| RocksDB | 2.2 | Six times the time, and its files differ between replicas, so no digest verifies a download. |
| Runs of 2^24 keys, with the fuse filters of 32 runs interleaved | 0.35 | The first run allocates 1.2 GB, and each new one 1.5 GB for a while. A start must read up to 2^24 entries from blocks. A run's key count must be fixed, but a block has 0 to 2 keys for each entry. |
| The same with 64-bit fingerprints | 0.55 | A hit needs its block. |
| One global Bloom filter over merged runs | 2.0 | 6% of the misses read the disk. |
| **Three levels of runs, each with its own Bloom filter** | 1.15 | Chosen: memory is proportional to the keys from the first one, and a start reads at most 2^18 entries. |

The interleaved prototype took 0.36 µs for each of 100 million keys on this machine, without its table of new keys. So the chosen design costs about three times as much.
It tests up to 30 small runs beside the large ones, and writes each key three times.

Decisions within that design:

- **No manifest.** A run names its last block, and a start follows that block's parents to the committed chain. A manifest would be a second record of the chain, to be kept in step through every crash.
- **A rollback changes no file.** It lowers the height up to which a run counts, and the next merge drops the rest.
- **Ranges follow the headers' entry counts, not key counts.** So a replica can build them downward during a backfill, and gets the same bytes. Each block adds 32, or a quiet chain would never save a run.
- **Filters are copied into anonymous memory, not mapped.** A mapped page can be evicted and read again without a checksum, and a wrong zero bit means a false "absent".
- **A fetched run's ancestry is not saved.** A restart asks one peer for the history path again. Saving it would need an anchor that every reset invalidates.
- **Forgotten runs are deleted, not archived.** The archive moves files of at most 512 MB, as arrays, and a large run has 2.5 GB.

## Measurements

`PaymentIndexBenchmark`, under `nice` with the launcher's JVM options, on a virtual Xeon that other builds and tests shared. Blocks have 15,000 transfers of 31 banks, and are looked up in batches of 500.
Times are processor time of all threads for each transfer, with the kernel and the collector. The billion was run once.

| Million keys | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| Total, µs | 1.63 | 2.30 | 2.35 | 2.43 | 2.50 | 2.50 | 2.19 | 2.01 | 2.16 | 2.36 |
| Of that, lookup | 0.84 | 1.07 | 1.13 | 1.54 | 1.22 | 1.30 | 1.10 | 1.29 | 1.08 | 1.24 |
| Of that, on the writer's thread | 0.11 | 0.12 | 0.12 | 0.14 | 0.13 | 0.12 | 0.10 | 0.11 | 0.10 | 0.11 |
| Load average | 14 | 9 | 12 | 26 | 12 | 10 | 6 | 9 | 10 | 18 |

At a billion keys:

- A key takes 2.87 bytes of memory, 19.0 in its run and 2.9 in the filter file. It has cost 63 bytes of writes.
- There are 21 runs, and a transfer with new keys reads 0.0065 pages.
- Opening took 0.5 s, and a hit 17 µs (p99 118 µs). The files were in the page cache; a cold disk was not measured.

In a store of 7.5 million transfers, a hit with the read of its block of 15,000 took 1.4 ms (p99 5.2 ms, at most 7.2 ms).
Beside a running node of 0.3.0, the index of 2.7 million references took 2.4 s, and a second call 0.6 s. The new store was then complete when it had opened, after 0.6 s.

## What made it faster

The first version took about 4 µs with 30 to 120 million keys. These are single runs on the shared machine.

| Change | Gain |
|---|---|
| Huge pages through `madvise`, together with a first pass whose stores do not depend on the loaded word | A lookup in 12 runs fell from 1.7 to 1.0 µs. The two were not measured apart. |
| A `LongBuffer` instead of the `MemorySegment` accessors | A probe fell from 38 to 21 ns, and an insertion from 60 to 35 ns. With the JVM's default limits on inlining the segment is as fast, but the launcher lowers them. |
| Loading every key's block before setting any bit, and a table of masks | An insertion fell from 140 to 60 ns. |
| Multiply-shift instead of SipHash-1-3 | About 12 ns for each of a key's five hashes. |

Wrong guess: that a filter of 1.4 MB is cheap to probe because it stays in a cache. A bare array load took 16 ns at 1.4 MB and 18 ns at 200 MB, with eight filters in turn.
So about 22 runs cost 0.75 µs for two keys before any other work, and only fewer probes can reach the target.

Not tried: one more filter over all runs of a level, for an estimated 0.2 µs a level, and interleaving the filters of a level. Each needs its own handling of rollbacks, gaps and starts.
At 300,000 transfers a second, the index now takes 0.7 cores, of which 0.03 are on the core's thread.
