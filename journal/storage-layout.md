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

## Files and faults in detail

The manual summarizes these rules of 0.4.0.

| Path | Content | If it is lost |
|---|---|---|
| `FORMAT` | One line: `zinnia-data`, the format version, the chain id in hexadecimal. A start raises earlier versions to 5, and converts no other file. | The directory is refused. |
| `log/NNNNNNNNNN.log` | Segments, sealed at 48 to 80 MiB (random at each start, so that replicas do not index at the same moment) or 2^20 committed entries. Only the highest is open. | Its blocks are unavailable until they are fetched again. A start logs missing ones, and refuses a missing oldest or unindexed segment. |
| `log/FIRST-LAST.index` | A summary: the table of a damaged segment without kinds 5 and 8, saved by a scrub. A rebuild uses it in place of that segment's lost commits and documents. | Saved again by the next scrub. |
| `index/FIRST-LAST.index` | An immutable table for a range of sealed segments. About 0.15% of the log. | Rebuilt from the log. |
| `index/FIRST-LAST-PART.sequences` | Which height used each sequence number of an admin, or of a gateway before format version 4. Moved out of a table once it spans 64 segments. About 2.7% of such a log. | Its table is rebuilt from the log. |
| `payments/FIRST-LAST-RANDOM.run` | The payment index of those heights. About 19 bytes for each key. | Fetched from peers, or rebuilt from the log. |
| `payments/FIRST-LAST-RANDOM.filter` | What the node keeps in memory for a run of 65,536 keys or more. | Rebuilt from the run, at the start or by a scrub. |
| `log/archived/`, `index/archived/` | A reference for each file in the object store. 0.025% of that file. | The same as a loss of that file. |
| `snapshots/POSITION.snapshot` | The ledger at a certified checkpoint. The newest two are kept. | The replica starts from an older state. |
| `snapshots/POSITION.changes` | How a later certified state differs from the previous saved one, for a state above 1 MB. Not in backups. | The start executes more blocks. |
| `snapshots/restart.snapshot` | While no checkpoint is certified: the ledger at a committed block, for this replica's next start only. Saved at the same interval, and not in backups. | The start executes more blocks. |
| `reserve` | Optional space to release when the disk is full. | Created at the next start. |
| `reference-reserve` | 256 KiB, so that a start on a full disk can move a segment to the object store. | Created at the next start. |
| `ARCHIVE` | One line: `zinnia-archive 1` and the archive directory in which a start has created the empty file `MOUNTED`. | Both are created at the next start. |
| `BUCKET` | One line: `zinnia-archive 1` and the address of the object store that last supplied the log. UTF-8; a byte order mark and surrounding whitespace are ignored. | Written again at the next start or move, if the store supplies the log. |
| `rebuild/` | Intermediate tables while one table is rebuilt. | Deleted at each start. |
| `log/*.discarded-TIME` | Segments that a repair replaced. Never read; delete them after the investigation. | |

Tables and snapshots are written after the log that they depend on is durable, through a temporary
file, a rename and a directory sync. An offered snapshot is saved after about 500 MB of log, 4 million entries or 10
minutes (each store picks a factor from 0.75 to 1.25), and always if there is none since the last reset.

A state above 1 MB is saved four times as often, as its changes, so a start executes at most about 1.2 million entries. Its whole snapshot waits for 500 MB of log and four times its own length,
or for 64 files of changes. Its restart snapshot waits for twice its length.

| Fault | Result |
|---|---|
| Torn tail | Dropped at the next start. |
| Corrupt block in a sealed segment | Unavailable from its first read, and fetched again. Its committed neighbors are checked too. |
| Other corruption in the part of the log that has no table | The prefix before it is kept, later snapshots are deleted, and the location is logged and reported. Damage within the last sync cannot be told from a torn tail. |
| Corrupt index page | Reads of that page fail while the table is rebuilt in the background. If consensus itself needs the page, or a segment of that table is damaged too and has no summary, the replica reloads and rebuilds that table and the later ones. |
| Corrupt run of the payment index | Dropped at its first failed read. The index is incomplete until that range is replaced. |
| Corrupt snapshot or file of changes | Deleted; the state before it is used. |
| Unreadable sector (`EIO`), or a segment that is truncated, deleted or fails to open | The same as a wrong checksum. |
| Unmounted archive | Its blocks are unavailable, and no segment moves there. At most 256 MiB of the blocks that are read meanwhile are fetched again. A start is refused once a segment has moved. |
| Object store down, slow, refusing the credentials, or answering wrongly | Its blocks and sequence numbers are unavailable, and files stay local. Blocks are fetched again as above, and that limit renews whenever a file moves. The node starts and votes. |
| No space for an index merge | The merge waits for the next sealed segment, and `storage_postponed_merges_total` rises. |
| Full disk, failed write or failed sync | Every later write and sync fails until the store is reopened. Reads continue. No manual repair is needed. |

A start rewrites the open segment, so it needs up to one segment of free space. With less than four
segments free it moves the oldest to the archive, if there is one, and with less than two it releases
the reserve. Nothing scans old segments in the background. `zinnia node scrub` reads every file and block: it has tables rebuilt, and snapshots and `FORMAT` replaced,
seals a damaged or deleted open segment, and saves summaries. A lost segment becomes an empty file once its blocks are fetched again.
A scrub fetches nothing for an archive that is only unavailable. Of a damaged object, only the blocks in wrong or missing chunks are fetched again, and a backup copies the intact chunks.

The store lists every block whose read has failed, committed or displaced, and the replica fetches those
again, whoever the reader was. A sequence number is absent only if the index covers every committed block.
A peer's request is read in the background, and a failed read gives that peer an empty answer.

A read of a content-only block returns its results with zero signatures. The document `signature-gap` has the lowest height that may have one.

A snapshot resets the committed chain, but deletes nothing. When the backfill reaches a block of the
replaced chain, one record joins that chain again, so only the missing blocks are fetched and indexed.
