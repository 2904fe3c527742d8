# Forks of millions of payments

**Problem.** No fork had run at a high rate since payment ids and signed groups. The targets on 31 machines, in seconds from the heal:

| Fork | Winner, displaced entries | Writes resume | Backlog cleared | Feeds current |
|---|---|---|---|---|
| 60 s at 60,000 a second | 2.7 and 1.85 million | 5 | 10 | 30 |
| 60 s at 300,000 | 13 and 12 million | 15 | 60 | |
| Ten minutes at 60,000 | About 27 and 18.5 million | 30 | 60 | 120 |

## Roofline

The side with fewer entries loses, so it fetches the larger branch, and a quorum of 12 needs four of its nine replicas. An entry's content takes 42 bytes, of which the id and the reference are 32 random ones.
The replay needs the winner's last block, and runs on one thread.

| Seconds | 60 s at 60,000 | 60 s at 300,000 | Ten minutes |
|---|---|---|---|
| Freeze, reports and headers | 0.5 | 0.5 | 1 |
| Fetch at 450 Mbit/s | 2.0 | 10.5 | 20 |
| Replay at 0.5 µs an entry, beside the decision and the winner's commit | 0.9 | 6 | 9 |
| Last commit and first receipt | 0.5 | 0.5 | 0.5 |
| Sum | 3.9 | 17.5 | 30.5 |

So the two large targets are at or beyond the bound of these links. Only [sending shared entries as numbers](recovery-cpu.md#built-measured-and-removed) lowers it, by up to 30% of the fetch,
and only if the attackers copy their batches to both sides. It was not built.

## The first runs were no forks

On 31 machines both sides froze 5 to 10 s into the fork, and the run passed with `detected_early`. The testbed cut every gateway call except the feeds. A side stalls for 3 s when the fork begins, its feeds then
probe other replicas, and a cursor's certificate is evidence. So feeds expose a real fork sooner than receipts do. They now obey the cut.

## The replay

`RecoveryBenchmark`, 60 s at 60,000, milliseconds of one thread, two alternating rounds each. Each row includes those above it.

| Change | While the branches arrive | After the winner's last block |
|---|---|---|
| Before | 209, 76 | 3,742, 4,192 |
| No index run spans the checkpoint | 73, 76 | 3,843, 3,325 |
| One segment of the key table for the winner, and one for the replay | 76, 80 | 1,944, 1,953 |
| The displaced entries are looked up as they arrive | 1,108, 1,072 | 1,095, 1,135 |

- A search read each of the winner's 20 segments. Above 8 million keys the table gave up, and each entry of both branches cost [8 µs in the index](key-table-and-replay-lookups.md): 60 s after ten minutes.
  A segment may now take a sixth of the heap. The winning side executes its own branch again to fill it.
- A lookup up to the checkpoint passes the filter of a run that also has the displaced keys. The benchmark's run has only 0.6 million of them, so that gain is within the noise; it can have 67 million.
- Skipping those lookups was rejected. The displaced block's outcomes imply them only if both branches have the same forgotten height.
- The copy derives up to 256 replay blocks instead of 48. More would exceed the undo log.

Two more changes, three alternating runs: with three threads for the index's tables, committing the winner took 247, 250 and 251 ms instead of 435, 479 and 439. With a prefetch of the segment that had the last hit,
executing the replay took 774, 765 and 831 ms instead of 860, 922 and 876.
Entries that both branches have keep their order, so the search now tries the rows after the last match first, and prefetches nothing for them: 500 and 526 ms instead of 785 and 782, with 44% shared.

## After writes resume

Every gateway sends its displaced payments again to get their new receipts, every feed reads both branches and the replay, and every replica fetches the signatures. On 31 machines that took 7 of 8 cores for 12 s, and up to 750 Mbit/s.
These changes were not timed apart. [Lookups by id](displaced-receipts.md) have since replaced the resending.

| Change | Cause |
|---|---|
| Displaced payments have their own queue and window, and a sixteenth of their wait counts against a replica. | New transfers waited behind them: with four replicas the backlog cleared after 32.1 s, and the receipts were replaced after 31.8 s. |
| The calls for single reversals start after 60 s without progress. | They began 60 s after each displacement: 64 a second from each gateway, each of which reads a block. Scanning their list took 27% of the clients' time. |
| Reversals are packed. | A path for each receipt took 35% of the feed readers' time. |
| Feeds and lookups share a cache of the fork's blocks, and read ahead. | Each replica spent 22 core-seconds on blocks that take 3.5 to decode and hash once. |
| Signatures come back at 131,072 entries a second. | The backfill took the whole link while feeds were catching up. |

## On 31 machines

Commit 44c1f9f8, which lacks the shared cache, the paced signatures, the parallel tables and the search from the last match. One run each, in seconds from the heal:

| Fork | Epoch record | Writes resume | Backlog cleared | Receipts replaced | Feeds current |
|---|---|---|---|---|---|
| 60 s at 60,000 | After a fetch of 115 MB by 3.0 to 3.4 | 6.4 | 20.8 | 26.8 | 29.3 |
| 60 s at 300,000 | 13.5, after 500 to 558 MB | 28.9 | Never: 6 million pending | Not all | Never |

The second run failed. Its findings, whose remedies have not run at that scale:

- The losing side took 3.7 to 5 s to commit the winner, and the 369 replay blocks took until 28.1 s. Replicas that began at 15.8 s and at 20.6 s ended together, because none derived more than 48 blocks above its commits.
  They now derive up to 256.
- The cluster then saved about 500,000 a second, and 100,000 to 150,000 once the gateways sent their displaced payments. Their lookups expired, each refusal halved the window of the new entries too, and streams were abandoned.
  Such a refusal now pauses only displaced payments, and they get one request a second while new entries wait.

**Open.** The fork of ten minutes has run only with four replicas, for 480 s at 8,000 a second: it passed, and writes resumed after 19.3 s with one holder of the winner.
