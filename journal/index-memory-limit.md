# A memory limit for the payment index

## Problem

Each run kept a Bloom filter of 22 bits a key and a list of its pages in anonymous memory. At 60,000 transfers a second for the default 24 hours, that is 10.4 billion keys in 78 large runs, and 30 GB. Nothing bounded it, and all replicas have the same index.

## Options

A new key is looked up in every run, so the cost of a shortage is the number of runs that it reads. These figures are calculated for that index in half of the memory. Only the last option was built.

| Option | Reads for each transfer | Also |
|---|---|---|
| Map the filter files, and let the kernel evict | 78 page faults | A page comes back without its checksum, and a wrong zero bit is a false "absent". No huge pages. |
| Drop whole filters | 78 | |
| Interleave the filters on disk | 1 for each group of runs | A new file format, and a rewrite of a group for each new run. |
| A fourth level of 2^30 entries | About 0.5 | Files of 40 GB, and a layout that the running replicas cannot exchange. |
| **Fold each filter** | 2 | Works on the stored files as they are. |

No option keeps 60,000 a second on 16 GiB: 8 GB are 6 bits a key, at which even an ideal filter passes 1.5% in each of 78 runs. So the manual now advises 64 GiB for that load, and a smaller machine gets slower.

## Design

- **One number for each run, its reduction.** Steps 1 and 2 combine adjacent words by OR, step 3 drops the filter, and each further step drops every second entry of the page list. So no part outside the heap is left without a bound.
- **The limit comes from the machine,** with no option: its memory less the maximum heap, an eighth and 1 GiB.
- **A reservation never fails or waits.** A new run takes at most half of what is free, because a merge can occupy the builder while 60 more arrive. It always gets a 4,096th of the limit, or a lookup would read the whole run. That is the only way to exceed the limit.
- **The builder then moves all runs toward a plan,** which reduces the large ones first. It plans for two targets, so that a new small run does not resize a large one.
- **A reduction copies memory.** It cannot fail on a damaged file. An enlargement reads the filter file, or the run if that file was written reduced.
- **A start plans before it loads,** and folds each frame as it reads it.
- The reduction is in the high bits of the filter file's version byte, so a full filter has the bytes of 0.4.0.
- The builder's page list was on the heap, 17 MB for a large merge and more while it grew. It is now written in place. The digests of the runs' chunks stay on the heap: 0.2 MB for each GB of runs.

## Measurements

`IndexMemoryBenchmark`, one thread, on a virtual machine with a load average of 70. Release 0.4.0 wrote the index: 250 million keys in 29 runs, 5.1 GB. Each transfer has two new keys.

When all fits, alternately: 1.55, 1.83 and 1.57 million transfers a second before, and 1.51, 1.68 and 1.93 after. With used keys, 83,000, 84,000 and 82,000 before, and 81,000, 80,000 and 80,000 after.

| Limit, MiB | Used | Reads for each transfer | Transfers a second, files in the page cache |
|---|---|---|---|
| 900 | 664 | 0.024 | 1,410,000 |
| 600 | 432 | 0.40 | 314,000 |
| 300 | 189 | 5.1 | 37,000 |
| 150 | 102 | 14 | 10,400 |
| 20 | 13 | 79 | 3,900 |

In a memory cgroup, with a heap of 200 MiB and cold files. A direct read of 8 KiB took 0.9 ms on that shared disk, about ten times as long as on a local SSD.

| Cap, MiB | Limit | Reads for each transfer | Transfers a second |
|---|---|---|---|
| 2,800 | 1,226 | 0.0008 | 418,000 |
| 2,048 | 568 | 0.40 | 1,600 |
| 450 | 14 | 114 | 11 |
| 450, release 0.4.0 | | | Killed by the kernel while it opened the index |

Under the cap of 450 MiB, the new code also built an index of 137 million keys and 2.6 GB, with a merge of the highest level.

**A node.** One of four replicas ran in a cgroup of 560 MiB with `-Xmx256m`, on a generated history whose index had 73 million keys and 1.5 GB. The kernel killed the previous code at its start. The new code kept its filters at 13 MB and its anonymous memory below 400 MB in every sample. The cluster saved all of 1,994 transfers at 100 a second, and all of 45,133 at 3,000 a second, with a p99 of 1.9 s. The node was then killed, lost its index, and was killed again during the rebuild. It signed again about 200 s later.

**What stands in the way.** A lookup reads its pages one after the other, so a shortage is as slow as the disk's latency. Reading a batch's pages concurrently would gain up to the device's queue depth.
