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

So the two large targets are at or beyond the bound of these links. Only [references to shared batches](#references-to-shared-batches) lower it, by a third to a half of the fetch,
and only if the attackers copy their batches to both sides.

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
- Skipping those lookups was rejected. The displaced block's outcomes imply them only if both branches have the same forgotten height. [The horizon](#what-grew-faster-than-the-branches) later solved that.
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

## What grew faster than the branches

On 31 machines, writes resumed 85.8 s after a fork of ten minutes, and single replicas needed 60 to 95 s after `growth-fork`. These causes come from the profiles of the latter, and from the code. They were not timed apart.

| Cause | Change |
|---|---|
| Gateways present a certificate for each displaced block. For each, a replica of the losing side read the block index for the whole branch, on the core thread. This quadratic work probably was most of the replay of 50 s. | It examines only the blocks that the decision lacks. |
| A replica of the winning side dropped its copy of the winner if that was late. Each shared entry then hit the payment index, at 8 µs. So did a replay whose plan had just changed. | It waits for the copy and the lookups. A late replica that must read the index fetches the certified blocks instead. |
| Each displaced entry was looked up in the whole index: 0.5 µs, and page reads that grow with the history. | Its voters have found the id unused above their forgotten height. So only the heights up to the block's horizon are searched, unless the batch has a duplicate. |
| 371 replay blocks took 5 s with idle cores, because only 48 could be uncommitted. | As many as are derived, up to 256. A leader's deadline still counts 48. |
| No collection can begin while a reserved segment of a gigabyte is zeroed. One replica's traffic stopped for 2 s, probably for that reason. | Chunks of 32 MiB. |

The third change trusts a certified block's outcomes, as the replay already does for signatures. If a whole quorum certifies a repeated id, a replica that prepared its replay and one that did not can disagree.

## References to shared batches

A request offers 8 bytes of the digest of each own batch within 1.5 s of the requested blocks, and the holder sends only an index and the outcomes for those. The results root checks the completed block.
A failure blames nobody, because an own block or a collision can cause it, and the next 64 blocks are requested without an offer. Unlike [numbers for entries](recovery-cpu.md#built-measured-and-removed), this needs no index of the own branch.

| MB that a replica fetched: winner; displaced | Before | After |
|---|---|---|
| `growth-fork` on 31 machines, one run each | 508; 476 | 276; 200 |
| The generated fork below, in which 32% of the winner is shared | About 1,130; 830, calculated | 785; 474 |

## A generated fork of ten minutes

The load generator cannot hold such a fork on one machine. `ForkGenerator`, in the testbed's tests, writes both branches in a minute: 14,000 blocks, with 27.1 and 19.7 million entries. Two replicas with heaps of 12 GB then recover on six shared cores, which limit every step.
It has no gateways, so **it shows none of the first two causes above.** Seconds on the losing side; each row includes those above it.

| Change | Branches stored | Winner's commit | Replay after it | Total |
|---|---|---|---|---|
| Before, three runs | 45.4, 45.2, 46.3 | 7.4, 7.4, 7.2 | 11.7, 11.7, 14.0 | 64.9, 64.7, 67.8 |
| The five changes above. The testbed's tracer no longer hashes the winner, which was 42% of the core's time in that commit. | 41.7 | 5.1 | 12.3 | 59.4 |
| References to shared batches | 34.7 | 5.7 | 14.4 | 55.2 |
| Another thread collects the next replay block, and searches the winner's keys for it | 34.1 | 5.8 | 10.3 | 50.5 |
| The winner's runs of the payment index are written while it arrives, three runs | 36.1, 45.4, 34.3 | 2.9, 4.1, 2.6 | 11.8, 15.1, 11.6 | 51.1, 64.9, 48.9 |

The last two runs of the first and the last row alternated, while a full build ran on the machine. That build may explain the run of 64.9 s.
In `RecoveryBenchmark`, the other thread takes a replay's serial part from 716, 793 and 835 ms to 475, 555 and 581 ms, and spends about 300 ms itself.

**Wrong guess:** that the winner's keys had overflowed their sixth of the heap. With 12 GB they fit up to 29.8 million entries. Beyond that, each shared entry still reads the index.

## What is left

On 31 machines at `ba96087e`, writes resumed 45.8 s after the fork of ten minutes, against a target of 30. Eleven replicas had stored the branches after 13 to 21 s, and the epoch record came after 21.8 s.
Five replicas were late, so the quorum needed each of the other twelve. The slowest of those began its replay after 32.9 s, and the replay took 12.6 s from then.

- The winner executes on one thread at 0.38 µs an entry, which is now about as slow as the fetch. The winning side executes its own branch again only for the keys. Adding the keys on another thread would save about 30%, and most of it on the winning side.
- The core thread derives the replay blocks after the first 256, and commits them too.
- The recovery with 200 GB of history has not run since these changes.
