# Storage layout

## Problem

At peak a replica appends 40 blocks of 180 KB a second, and 80 times a second it syncs the log and then
the signer state. The log reaches 200 GB, and start time, heap and lookups must not grow with it. The
CPU target was 0.5 µs a transfer, kernel included.

All figures come from one 32-core virtual machine with ext4 without a journal, while other builds and
tests ran on it. Physical power loss was not tested.

## Write method

A C program with 31 processes wrote the peak pattern for 3 s: 675 MB of log, and 8 KB of signer state
after each sync. Two runs each.

| Method | CPU µs a transfer | Both syncs, p50 ms | p99 ms | Disk MB |
|---|---|---|---|---|
| Buffered | 0.57, 0.57 | 1.31, 1.33 | 2.8, 2.9 | 844, 843 |
| Buffered, `fallocate` | 0.55, 0.50 | 1.32, 1.20 | 4.6, 2.3 | 822, 825 |
| **`O_DIRECT`** | 0.45, 0.43 | 1.31, 1.63 | 4.0, 3.4 | 841, 841 |
| `O_DIRECT`, `O_DSYNC` | 0.41, 0.38 | 0.95, 1.03 | 2.5, 2.3 | 844, 844 |
| `O_DIRECT`, `fallocate` | 0.35, 0.39 | 0.78, 0.88 | 2.4, 2.5 | 826, 826 |
| `O_DIRECT`, zero-filled first | 0.43, 0.32 | 1.02, 0.66 | 2.4, 1.4 | 1,540, 1,541 |

`O_DIRECT` is used: it is cheaper, and keeps log data that is rarely read out of the page cache. Zero-filling
doubles the log's writes, so only the signer file is preallocated. `fallocate` and `O_DSYNC` would each save
about 0.05 µs and 0.5 ms, and are not built: the first needs a Linux-only native call, and the second would turn every
background write into a sync.

## Indexes

These alternatives were rejected by reasoning and not built.

- **Mutable memory-mapped arrays.** A rollback overwrites slots, so they need their own crash protocol. A
  full disk surfaces as a memory fault, mapped pages count as resident memory, and clones cannot share them.
- **One index file for each segment.** An old lookup would probe 3,000 files at 200 GB.
- **One range of sequence numbers for each gateway and segment.** Smaller, but late, random and rolled-back
  numbers make the ranges overlap, and each false candidate costs block reads.
- **A general key-value store with one key a transfer.** RocksDB measured 3 to 4 µs a key.

Chosen: a merge tree of immutable tables, whose keys are blocks and buckets of 256 sequence numbers. A
transfer costs about three bytes. A rollback deletes nothing; it increments a generation.

| Log | Start, new JVM | Lookup and block read, p50 / p99 | Heap after GC | Index | File bytes for each log byte |
|---|---|---|---|---|---|
| 0.5 GB | 464 ms | 0.41 / 2.19 ms | 32 MB | 14 MiB | 1.04 |
| 5 GB | 484 ms | 0.86 / 3.79 ms | 33 MB | 137 MiB | 1.12 |
| 20 GB | 668 ms | 1.35 / 7.63 ms | 35 MB | 548 MiB | 1.15 |

One run each, 1,000 random lookups after evicting the files from the guest's page cache; the host's cache
was not controlled. The load average was about 16 for the first two and 80 for the third. The last column
is for the bytes added in that step. It and the lookup grow with the logarithm of the log: each factor of four
adds one merge, about 3%. 200 GB was not run.

## The CPU target is missed at the peak's sync rate

| Run | CPU µs a transfer, whole process |
|---|---|
| Bulk append of 15 GB, one sync for each segment, block creation included | 0.44 |
| 31 JVMs at peak, seconds 9 to 28 (syncs: p50 1.5 ms, p99 4.6 ms) | 1.67 |
| 8 JVMs, the same | 1.71 |
| 1 JVM, seconds 50 to 150, load average 65 (syncs: p50 5.4 ms, p99 12.9 ms) | 1.29 |

In the 8-JVM run one process spent 0.39 in the kernel, 0.89 in the writing thread, 0.29 in the JIT compilers
and 0.10 on tables. The profile of the writing thread is flat, with the interpreter as its largest entry: most
methods run 40 or 80 times a second, so they are compiled late and run with cold caches. The kernel's share alone is 80% of the target,
so a large gain needs fewer sync rounds, not a different file format.

Two measurements were misleading. Running 31 stores as threads of one JVM gave 2.4 µs, with most samples in
short loops; contention on shared profiling counters is the suspected cause. Lowering the compile thresholds
to imitate a warm JVM gave 3.4 to 3.8 µs, because the compilers then dominated.

## Signer state

Two slots with one checksum each cannot tell a torn write, after which the older slot is right, from a corrupt
completed write, after which the older slot permits a double signature. A second sync for a commit marker would
add a disk round trip to each vote. A checksum and write number in every sector decide it with one sync, for 4% more bytes.

## A repair that lost later writes

A rebuild skips a corrupt block in a sealed segment. If other damage makes that segment the open one, the next
start takes the same block for the torn tail and drops everything written since. Review found this. Such a segment is now
sealed at once; `keepsLaterWritesAfterRepairOfSegmentWithCorruptBlock` covers it.
