# The payment index

## Problem

The ledger must know whether a bank has used an id or paid a reference. The default retention has 2^31 such keys, which fit neither the heap nor a snapshot.
The answer must be exact, survive a rollback of any depth, and need no block, because old blocks may be archived or not yet fetched.
The targets were 1.5 µs of processor time for a transfer with both keys, and 3 bytes of memory for a key, at a billion keys. **One run on a quiet machine met both:** 1.12 µs on average, 1.26 µs in the last tenth, and 2.95 bytes.
[The third version](#interleaved-filters) has those figures; the sections before it describe the first two.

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

## Fewer probes

**Roofline.** A transfer has two keys. At a billion, each needs a probe of 7 large runs, about 2 filters for everything newer, and a table. A bare load from such a filter took 13 to 14 ns, so lookups cannot go below 0.27 µs.
Each of three writes hashes 38 bytes with SHA-256 (about 30 ns), misses a filter twice and passes through the page cache, for an estimated 0.1 µs. So this design ends near 0.6 µs.

| Change | Gain, side by side on the shared Xeon, one run each |
|---|---|
| **A shared filter** of 8 bits a key over all runs in 2^25 offsets. A merge inherits it, a rollback leaves it alone, and it is not saved. In the same step, a hit searches its page without decoding it. | At 100 million keys, lookups fell from 705 to 219 ns and the total from 1,369 to 922. It takes 64 MiB from the first run on, and up to 192 MiB. |
| The table of new keys has a Bloom filter in each bucket, instead of linear probing | Lookups from about 220 to 180 ns. Not side by side. |
| A run's filter sets five bits in each of two words, so the first load decides 99% | With 16 runs and no shared filter, a replay block's lookups fell from 82 to 42 ms. The total at 150 million keys did not change. |
| The merge compares tags that hold the cursor's index, and a table is written without a sorted copy | None beyond the noise. A table's garbage is 6 MB instead of 20, by calculation. |

All together on a quiet EPYC, alternating, with 60 million keys. Each figure is the mean of a run without its first tenth, in ns for each transfer.

| | Total | Lookup | On the writer's thread |
|---|---|---|---|
| Before | 1,573, 1,160, 1,129 | 639, 490, 477 | 83, 69, 67 |
| After | 867, 774, 774 | 161, 132, 130 | 71, 56, 54 |

A billion keys were run twice on the shared Xeon, whose 32 cores other tests overloaded. The first run had a filter with one bit in each of eight words, and a profiler. The second lacks only the counting sort below.

| Million keys | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| First run, µs | 0.84 | 1.24 | 1.28 | 0.99 | 1.28 | 1.22 | 1.39 | 1.43 | 2.03 | 2.10 |
| Its load average | 58 | 46 | 32 | 31 | 28 | 34 | 44 | 30 | 49 | 40 |
| Second run, µs | 0.89 | 1.23 | 1.36 | 1.06 | 1.60 | 1.58 | 1.56 | 1.27 | 1.65 | 1.95 |
| Of that, lookup | 0.18 | 0.23 | 0.31 | 0.38 | 0.48 | 0.52 | 0.55 | 0.61 | 0.64 | 0.83 |
| Its load average | 85 | 47 | 29 | 32 | 43 | 33 | 46 | 84 | 104 | 115 |

A key took 2.94 bytes of memory at the end, and more than 3 in most earlier tenths. The first version's 2.3 µs was measured at load averages of 6 to 26, so a quiet run is still needed.
Each further large run added about 0.07 µs. The default retention has 16 of them, so it will miss 1.5 µs even on a quiet machine. After a restart, the small runs had no shared filter until their next merge; [now they get one](start-up.md#all-31-restart-at-300000-a-second).

A profile of a replica at 290,000 transfers a second on an EPYC then showed 30% of the two background threads' samples in the sort of a table. The JVM's vectorized sort had hidden that on the Xeon.
With that intrinsic off, a counting sort before the comparisons takes 29 to 34 ns a key instead of 84 to 91 (three alternating runs), and the total at 50 million keys fell from 880 to 748 ns (one run).
With the intrinsic it is slower, 33 to 35 ns instead of 25 to 29. Prefetching the table's buckets 256 keys at a time took the writer's thread from 67 to 63 ns, which is within the noise.

Wrong guesses:

- That one bit in each word, tested word by word without a branch, is the cheapest probe. It took 24 to 32 ns against a bare load's 13, and made lookups after a restart three times slower than the first version's. A first word that decides nearly all keys took 17 to 23 ns in that test.
- That a filter's insertions were bound by their arithmetic. Writing two words instead of eight left them at 12% of the background threads' time.
- That merges need pacing. `MergeLatencyBenchmark` at 600,000 transfers a second for 180 s, at load averages up to 110, had a sync p99 of 11 to 29 ms in each 20 s, and 23 ms during the merge of 2.5 GB.
  That merge took about 37 s, the runs peaked at 78, and the builder caught up. The longest sync took 404 ms, outside that merge and while other tests used the disk. The existing sync after each 4 MiB was kept. A disk with a bandwidth cap was not measured.

## Interleaved filters

Each large run added 0.07 µs to a lookup, so the second version took 1.86 µs in the last tenth on an idle machine.

**Roofline.** If the words that a key selects in eight filters are adjacent, they cost one cache miss instead of eight. Seven large runs then need about 0.05 µs for two keys, beside 0.2 µs for the newer ones.

One run of each version on a quiet EPYC with AVX2, in µs for each transfer. The first two ran at the same time on one machine, and reached the timeout of that run. Each of the others had a machine of its own.

| Million keys | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| Before, `353aee8f` | 1.02 | 1.20 | 1.20 | 0.92 | 1.31 | 1.61 | 1.64 | 1.25 | | |
| A hash with four multiplications, a sort by namespace first, and a merge over precomputed tags, `3d06195e` | 0.95 | 1.13 | 1.12 | 0.84 | 1.18 | 1.48 | 1.52 | 1.17 | 1.55 | |
| Four filters interleaved, each probed by itself, `8e618e7b` | 0.90 | 1.07 | 1.23 | 0.81 | 1.33 | 1.31 | 1.29 | 0.98 | 1.46 | 1.64 |
| Of that, lookup | 0.21 | 0.23 | 0.35 | 0.37 | 0.45 | 0.44 | 0.47 | 0.56 | 0.60 | 0.74 |
| **Eight filters, whose words are read in one pass,** `0bf6e427` | 0.94 | 1.12 | 1.13 | 0.86 | 1.26 | 1.22 | 1.22 | 0.96 | 1.29 | **1.26** |
| Of that, lookup | 0.23 | 0.23 | 0.27 | 0.35 | 0.33 | 0.34 | 0.34 | 0.44 | 0.38 | 0.37 |

A key took 2.95 bytes at the end, and 2.98 to 4.2 in the earlier tenths. The default retention has twice the keys, and was not run.
On a saturated Xeon, the probes of seven large filters alone took 0.49 to 0.63 µs a transfer, 0.30 with groups of four, and 0.15 to 0.25 in one pass.

- **Copy, instead of allocating eight filters at once.** That would take 3 GB for the first large run. Each new run joins a group by a copy of the whole group, at an estimated 0.02 µs a transfer, which the totals include.
- **Shards of 16 MiB for each filter,** so a copy needs at most 0.5 GB more. Each has its own arena, so a reader of a moved shard gets an exception and starts again. Returning pages with `madvise` would give it zeros, and so a false "absent".
- **Sizes are rounded by up to 3%,** because only equal filters can be interleaved. Runs whose share of references differs more form separate groups.
- The files are not interleaved, so a start repeats the copies in the background: 6 s for seven runs on that Xeon.

Wrong guesses:

- That adjacent words suffice, because the later probes hit the cache. They still took about half as long as a miss. Probably a batch's 1,000 pages do not stay in the TLB; no counter was available.
- That tighter loops would save a fifth of the writes. They saved a tenth. Filter insertions, SHA-256 and the page cache are 45% of the background threads' time.

## Not built

| Option | Estimate | Cost |
|---|---|---|
| Two levels, of 2^19 and 2^26 offsets | 0.15 µs net, and a third fewer bytes written | 128 small runs to download, and a start must rebuild the shared filters. |
| One region of each filter for each namespace | 0.1 µs, because a run is written one namespace at a time | The key counts must be known before the write. |
| Digests of small runs only when a peer asks | 0.07 µs | Listing the runs would read files. |
