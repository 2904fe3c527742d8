# Slow disks

**Problem.** With 12 of 31 disks capped at 15 MiB/s for 35 s, every quorum needs two of them. At 200,000 transfers a second the cluster then saved about 90,000, in bursts, with 18 timeouts of a view. The target was no stall above 2 s, at 90% of what those disks can write.

## What a transfer costs

From the device's counters and a trace of each write, for transfers in groups with an id and a reference.

| Writer | Bytes for each transfer |
|---|---|
| Log | 56, so 11.2 MB/s of the cap's 15.7 |
| Each of the payment index's three levels, with its filter file | about 40 |
| Snapshots and their changes | about 15, by the sizes of their files |
| Headers, certificates and documents, among them `undecided-proposals` | 4.4 KB for each block, or 0.4% of the log. They share the block's sync. |
| The file system (ext4, as mounted on those machines) | 1.5 to 5% of all |

A block takes two syncs of the log. So the log alone fits, and everything else does not. The log got only half of the disk, its syncs took 2 to 7 s behind parts of 4 MiB from up to five threads, and it wrote half as much again as the committed transfers explain, probably as blocks of leaders that had timed out.

## Changes

1. **Deferrable files.** Payment tables, their merges, snapshots and balances are synced in parts of about 25 ms, and then pause until the log has been *idle* for as long. That needs no estimate of the disk's speed, and wastes none of it.
   Each writer names a backlog at which it stops pausing, and each further step doubles its parts: 13 tables of at most 16 (260 MB; fewer below a heap of 5 GB), 128 runs, or 3 further snapshots.
2. **A voter validates no further block while the next sync already has 40 ms of writes.** Before, one sync took the leader's whole window, all its votes left together, and the log was then idle for a round trip. Only the writes are timed, so a disk with slow syncs and a high bandwidth still takes many blocks in each.
3. **A start reads the unsaved tables back into memory.** Otherwise a crash during the deferral would keep the replica from preparing until up to 160 MB of runs were written. It has a test, but was not timed.

The model is one real store as the deciding voter, with the leader's window and a round trip of 200 ms, behind a preloaded library that queues its writes at 15 MiB/s. Its log has 63 bytes for each transfer. One run each, of 35 s.

| Model | Transfers a second | Least second | Longest commit latency, s | Disk in use |
|---|---|---|---|---|
| Before | 85,000 | 0 | 2.1 | 86% |
| 1, with parts that grow fourfold | 149,000 | 30,000 | 1.2 | 95% |
| 1, with parts that double | 155,000 | 82,000 | 1.1 | 97% |
| 1 and 2 | 179,000 | 107,000 | 1.3 | 100% |

| 31 machines, one run each | Transfers a second while capped | Least 4 s | Views timed out | A log sync, ms |
|---|---|---|---|---|
| Before | about 90,000 | 45,000 | 18 | 300 to 7,000 |
| 1 and 2, with other changes to the windows and the deadline | 193,000 | 172,000 | 0 | 25 to 50; up to 260 once the tables were overdue |

The longest stall was 0.3 s, and the capped disks wrote 15.4 to 16.0 MB/s throughout. The full rate lasts for about 26 s, until the tables are overdue.

Capped for 385 s, the model saved 121,000 a second: about 130,000 until the merges were overdue too, and 60,000 to 90,000 during each of them. The longest gap between commits was 0.74 s and the longest commit latency 2.2 s. The runs stayed below 128, and the core thread never waited for 150 ms.

In the simulator, which has no other writers, change 2 shortened the longest gap between a slow voter's votes from 576 to 98 ms, and cost 1 to 4% of the rate, for more syncs. With the backlog always reported, 150 random runs passed.

**Wrong guesses.** That the new document or the file system's journal mattered. That the leader needed a new limit on its uncommitted work: its window was already about 450 ms.

**Not built.** A replica whose disk is slower than the quorum's still queues up to 64 MB of log, and its core thread then waits for all of it. A start still copies the open segment, which takes up to 5 s on such a disk.
