# Execution and snapshots at 600,000 transfers a second and 200 million accounts

## Execution

**Problem.** With payment ids, a transfer took 0.8 to 1.1 µs on the core thread, which has 1.6 µs for everything at 600,000 a second. The profile was cache misses in chains: table, page, array, undo log; table, gateway, limits; and mispredicted probes of the recent keys.

**Roofline.** A transfer touches an estimated 14 cache lines that are not in the second-level cache. Independent loads took 13 ns each on the test machine, so memory alone allows about 0.18 µs.

`LedgerBenchmark`, side by side on a shared Xeon at load averages of 35 to 60, one run each, in ns for each transfer:

| Change | Before | After |
|---|---|---|
| A bucket of the recent keys is one word with a Bloom filter and a row number, and a batch is hashed once | 1,056 | 812 |
| A plain array for low page and gateway indexes; senders and undo logs are prefetched too | 812 | 653 |
| One loop for each level of pointers, without a cast in the first, because a cast loads the object | 654 | 578 |

All together on a quiet EPYC, alternating, as the mean of each run's six checkpoint intervals:

| | Signed alone | Groups of 50 | Undo / replay of 2 million, ms |
|---|---|---|---|
| Before | 876, 812, 836 | 752, 756, 688 | 536 / 1,243, 534 / 1,129, 596 / 1,241 |
| After | 449, 421, 440 | 392, 354, 339 | 323 / 786, 378 / 740, 384 / 948 |

The second build also has other modules' changes of the same day. The table now retains eight segments instead of four: at 600,000 a second, four would have voided a worker's lookup after 0.7 s, and each repeat delays a vote.

| No gain | Result |
|---|---|
| Prefetching 32, 128 or 256 entries instead of 64 | Within the noise. |
| The JVM's default limits on inlining | 7%. |
| Checking a sender once for each group | Not built. Those checks are 5% of the profile with groups of 50, once the gateway is prefetched. |
| Taking the hashes from the worker | Not built. Hashing is 5%, and reading another core's array would cost a part of that. |

What remains is 42% for the rules themselves and 32% for loading accounts. A table of writable arrays that bypasses the page objects would save an estimated fifth, with a second path for transfers.

## Checkpoints of 10 million accounts

A snapshot takes the core 1 to 3 ms, and a root takes another thread 0.1 s. That is 0.07 µs a transfer at 300,000 a second. Execution allocates 22 to 69 bytes a transfer; the peaks are page arrays whose undo logs are full.
So the format and the whole snapshots stay at this size.

The cost is in the collector. The arrays live for about eight checkpoints, and G1 copies them in each young pause until they are 15 pauses old. In the benchmark, one run each:

| `MaxTenuringThreshold` | Survivors, MB | Sum of 21 or 22 pauses, ms |
|---|---|---|
| 15, the default | 92 to 156 | 765 |
| 2 | 4 to 64, after the first two | 397 |
| 1 | 4 to 40, after the first | 291 |

## 200 million accounts

**Problem.** A snapshot has 1.6 GB, and followed each 500 MB of log. The hasher did 512 pages a tick, so a root would take 39 s, and each replica would skip other checkpoints. Both were found by calculation.

1.5 million Zipf transfers change about a million accounts, which are in nearly all 390,000 pages. So nothing that works by whole pages follows the changes.

| Option | Verdict |
|---|---|
| A whole snapshot after as much log as it has bytes | A start would execute 16 to 35 million transfers. |
| Only the changed pages | Nearly the whole snapshot. |
| One file of all changes since the snapshot | It grows to an estimated 250 MB a save, and the old state must stay in memory. |
| **A file of changed balances for each save, read from the pages' undo logs** | Chosen. A start reads all files side by side, so each page is decoded once. The state root and the whole snapshots keep their formats. |
| A Merkle tree within each page | By calculation 23 instead of 65 SHA-256 blocks for a page with three changes, but 35% more at 10 million accounts, and a new proof format. |
| Longer checkpoint intervals | A start would execute more than 10 s of blocks. |
| **At most 40 slices for a root** | Chosen. A root takes 2.1 s of one thread, which is 1.4 µs a transfer at 300,000 a second. |

Two testbed runs had 4 replicas on one machine, G1 with 8 GB, 64 gateways and 200,000 transfers a second for 70 s, and killed one replica for 2 s. Four banks cannot have that many accounts, so the build had a higher limit of pages. Both passed every check.

| | First | With parallel decoding and hashing |
|---|---|---|
| p99 before the kill / after the start, ms | 647 / 2,933 | 643 / 1,049 |
| From the start until active, s | 11.7 | 10.0 |
| Memory of a replica, GB | 7.8 | 7.6 |
| Longest pause, ms | 110 | 72 |

The first run also had a leader change after the start. Loading and hashing alone took 4.7 s before and 4.0 s after that change, in two alternating runs.
A checkpoint's changes had 10.5 MB, beside 47 MB of log. With one whole snapshot for four times its length of log, that is 47% of the log's bytes. No run was long enough for a second whole snapshot, or for more than 13 files of changes.
The longest chain, 64 generated files, loaded and hashed in 5.1 to 5.9 s, against 5.5 to 6.7 s when each file was checked in a pass of its own (three alternating runs). So the worst start is an estimated 11 s, and misses the target of 10 s.

What remains:

- Hashing follows the changed pages, not the changed accounts. Sixteen pages at once in vector lanes would save an estimated third.
- Taking a snapshot stops the core for 15 to 23 ms, because it visits every page.
- While no checkpoint is certified, restart snapshots are whole, and twice their length of log apart. A start then takes longer than 10 s.

## The heap with 200 million accounts

**Problem.** `growth-wide.json` failed twice on 31 machines, the second time with a p50 of 2.9 s and a p99 of 11.7 s. The logs of that run showed two causes in the heap:

- The pages of a genesis range shared one array. So the first transfers allocated 2.5 GB, at every replica in the same ten seconds, and the collector copied it into memory that had never been used.
  Pauses reached 700 ms, and 18 replicas marked themselves as slow within 20 s. Their gateways moved to the others, whose uplinks were then full: a fifth as many refusals as transfers followed.
- Afterwards 4.7 GB were live in a heap of 5.5 GB, because the launcher lets it grow only when it is nearly full. G1 marked without a break, for 0.35 cores, and paused about once a second for 50 to 400 ms.

**Wrong guess:** the key tables of 16,000 gateways were short of capacity. Every key had one. Hashing took 0.24 cores and saving changes 0.10, on machines with one to two idle cores.

| Option | Verdict |
|---|---|
| **Allocate the genesis's pages before the node listens** | Chosen. A start from a snapshot does the same. In the benchmark, the first 300,000 transfers allocate 195 instead of 5,354 bytes each, and take 1.5 to 1.7 instead of 2.3 to 2.6 µs. A first start takes 0.5 to 0.9 s longer there. |
| A higher `MinHeapFreeRatio` in the launcher | The heap would then grow during a recovery, into unused memory. |
| A larger initial heap for every node | The young generation would use it, whatever the state. |
| **The node enlarges its heap once, by twice its pages, and populates it before any load** | Chosen. With 100 million accounts on one machine, it grew from 2.7 to 5.3 GB a second after the start. Then no marking cycle ran under load. |
| Balances outside the heap | Snapshots and ledgers share arrays, so freeing them needs reference counts. Not built. |

With both, one run on 31 machines passed every check, in 12.0 GB. The collector fell from 0.35 to 0.09 cores, and its pauses from 3.1 to 1.1 s in total. **The p99 was still 6.0 s,** and the p50 1.9 s.
What remains is mostly the gateways': a replica's gateway threads took 0.32 cores against 0.13 with 4,000, and the load generator on the same machine 1.36 against 0.88. With one core withheld, replicas marked themselves as slow one after another, and the others' uplinks filled.
A fifth of the gateway thread looks up other replicas' entries in `PendingIndex`, which happens once a bank's gateways have spread. Young pauses are 50 to 170 ms, about every 10 s.

Smaller changes, in `LedgerBenchmark` on 5 cores of a shared Xeon, alternating:

| Change | Before | After |
|---|---|---|
| A page's balances are encoded by one copy; a root on one thread, ms | 2,077, 2,201, 2,226 | 2,016, 2,039, 1,991 |
| A page's changes are read in one pass over its undo log, ms | 385, 395, 392 | 337, 328, 325 |
| A dense page is stored in one array instead of two; a transfer, ns | 705, 798, 753 | 674, 728, 687 |

The second change should gain more on a replica, whose next checkpoint has lengthened the logs meanwhile: there, the search for each slot was 76% of a save.
SHA-256 is now 80% of a root. Execution has no peak left: a third of it waits for pages, and a third for the recent keys.

## A billion accounts

Only the benchmark was run, with 1.5 million transfers for each checkpoint, and a heap of 26 GB. Once each:

| | 200 million | A billion |
|---|---|---|
| Live heap | 2.8 GB | 13.2 to 13.8 GB |
| A transfer | 0.7 µs | 0.86 µs |
| A snapshot stops the core | 13 to 22 ms | 75 to 145 ms |
| A root on one thread; on five | 2.0 s; 0.6 s | **6.4 s**; 2.0 s |
| Encoding a checkpoint's changes | 0.33 s | 0.66 s |
| Young pauses | About 40 ms | 20 to 115 ms |

One thread would miss the interval of 5 s, so from 400 million accounts each slice is hashed on all cores. That costs 1.3 cores at 300,000 transfers a second.
By calculation, a replica needs 64 GB of memory, a whole snapshot has 8 GB, and a start takes over 20 s. The compressed pointers' limit of 32 GB ends at about two billion accounts.

## More than 16.7 million accounts in a bank

The limit also bounds the memory that a faulty bank can claim at every replica: 300 MB.

| Option | Verdict |
|---|---|
| A higher constant | At 134 million accounts, ten faulty banks could claim 24 GB. |
| A pool that all banks share | One faulty bank could take all of it, and the pool must still fit the smallest replica. |
| A value in the genesis alone | A running chain could never grow. |
| **A decision of the consortium for one bank, and any size in the genesis** | Chosen. Those who provide the memory approve it. A limit only rises, so the decision needs no date. |
