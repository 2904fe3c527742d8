# Feeds that catch up after a fork

**Problem.** On 31 machines, ten feeds were still behind 73 s after the heal of `growth-fork`, and 16 were behind 124 s after that of `peak-fork-long`. The targets are 45 s and 90 s.

## Limits

These are estimates, with the encoding of release 0.4.0. A feed reads the displaced branch beside the blocks that replaced it, and then the winner, the replay and the new blocks.

| Feed | Receipts | Hashes in the client | Bytes | Entries that its replica decodes and hashes |
|---|---|---|---|---|
| `growth-fork`, a small bank | 1.9 million | 10 million | 400 MB | 65 million, at 0.2 µs |
| `growth-fork`, bank 1, which sends 37% | 25 million | 55 million | 2 GB | The same |
| `peak-fork-long`, any bank | 5 million | 25 million | 1.2 GB, a quarter of it block proofs | 97 million |

Signatures do not count: the client verifies each certificate once. Feeds of one replica share a block's tree if they reach it at about the same time.
The test network carries about 800 Mbit/s for a machine in both directions together, of which the log takes 450. Over 140 ms, one feed got 123 Mbit/s, which is 2.1 MB in a round trip.

## The trace

One run of `growth-fork` before these changes. Writes resumed after 13.5 s, and the backlog cleared after 26.3 s. Until then each feed got one batch in 500 ms.

| Feeds | Current after, s | Cause |
|---|---|---|
| 21 small ones | 36 to 49 | They began at 26 s, beside the lookups of displaced receipts, with under one idle core. |
| The six of us-west | 54 to 56, and bank 1 never | Five banks there are excluded, and all chose replica 26. It sent up to 740 Mbit/s. |
| Banks 5, 28 and 29 | 52 to 63 | The catch-up made their replicas mark themselves as degraded. By the traffic, the feeds then moved to far replicas over lossy links. |
| Bank 0, which sends 48% | 64 | 25 million receipts on one busy machine |

The replicas spent 16% of their processor time on feeds and on reading ahead, and no client's thread was full.

## Changes

The local runs read a generated fork with 3.2 and 2.3 million entries from an idle replica of four, whose certificates have 3 signatures instead of 21. The busy bank has 1.2 million reversals and 1.5 million events in 300 blocks. The small one has 0.1 and 0.4 million in 3,000 blocks.

| Change | Busy bank | Small bank |
|---|---|---|
| Before | 288 MB | 113.5 MB |
| `CompactResults`: bytes that a block's results share are sent once, and a successor refers to its displaced result | 152 MB | 97.0 MB |
| `ProofDeltas` as well: a proof is sent as the words that differ from an earlier one | 148 MB | 80.5 MB |
| The reader's processor time without and with `BatchPipeline`, three alternating pairs | 3.1, 3.3, 3.2 s; 1.6, 1.7, 1.7 s | |
| The elapsed time of those pairs, on four busy cores | 4.7, 4.6, 5.0 s; 3.8, 3.6, 4.5 s | |

These were not timed apart:

| Change | Cause |
|---|---|
| The search for a successor first tries the leaf at the same distance from the last one. | The key index took 19% of the feed threads' time. |
| `ReplicaRace`: a feed without a seat races one replica at a time that has fewer feeds catching up, or is nearer. It moves if that delivers 1.3 times the verified events. | Replica 26 |
| A feed that catches up does not leave a replica for its degraded mark, and waits 4 s for a batch. | Banks 5, 28 and 29 |
| During a backlog, feeds run at nice 15 while 40% of the machine is idle. Those of other banks share 20 MB a second. | The idle time of a backlog that something else limits |

## What failed

**Wrong guess: a low priority makes feeds free.** The first version had no test of the idle time. In one run of `growth-fork`, the backlog cleared after 66.8 s instead of 26.3, and five feeds were never current.
That run had slower hosts and many other changes, so the feeds' share is unknown. But the gateway threads took 1.7 cores instead of 0.95, the collector 0.58 instead of about 0.2, and 1.1 cores were idle instead of 2.3. Seven feeds were current within 29 s.

**A race without a return.** In that run, bank 1's feed left replica 26 while the rate limit made any empty replica faster. It then stayed at 123 Mbit/s, also once the cluster was idle. So a feed that is alone now races the nearer replicas.

**A race against a deferred stream.** In the next run, with the test of the idle time, the backlog cleared after 39.6 s. The feeds of banks 3 and 4 then received under 60 Mbit/s for 24 s or more. They had probably moved over a lossy link, which beat two batches a second.
So a deferred stream now starts no race, and a feed returns to the nearest replica 20 s after a move. Both are in [the later runs](headroom-runs.md).

**A second backlog.** In the same run, feeds and lookups were released together, and the log fell to 185,000 to 264,000 a second for 12 s, under three changes of leader. So a feed that catches up after a fork now pauses for twice the time of each turn while under 20% of the machine is idle. In [the later runs](headroom-runs.md), the log kept its rate.

## What is left

**The target is missed.** The hosts of that run were about 1.3 times slower than those of the first. Release 0.4.0 then ran on the same hosts. One run each, in seconds from the heal, with the other changes of that day:

| | Backlog cleared | First feed | Median feed | Never current under load |
|---|---|---|---|---|
| 0.4.0 | 42.7 | 57.3 | 65.4 | Bank 0, and the six of us-west |
| Before the last two changes above | 39.6 | 43.4 | 61.7 | Banks 0, 1, 3, 4, 7, 24 and 25 |

Five of the six feeds of us-west became current, after 58 to 69 s. But five others were late that 0.4.0 had served in 64 to 74 s, and the causes for banks 7, 24 and 25 were not found.

- A backlog at 300,000 a second leaves about 2.4 cores idle, so most feeds still start when it ends.
- The replicas then have about one idle core. On a replica that still served feeds after the load, reading ahead took 2.2 to 2.8 cores, and the feeds' own threads 0.6 to 0.7. Two thirds of the former rebuild results trees.
- Feeds that have moved, or have advanced during the backlog, no longer reach a block together, so each probably pays for its own pass. Keeping the trees, or one pass for all feeds of a replica, is the next step.
- `peak-fork-long` is among [the later runs](headroom-runs.md).

[The later causes](bugs/feeds-never-current-after-fork.md) were the pause and the order of the races. That fix replaces the pause's condition and the return after 20 s, and adds a race for a bank with a seat.

## Not built

| Option | Why |
|---|---|
| Omit the reversals of events that a feed never delivered | The audit's sum counts them, so stored cursors would differ. It does not help the losing side. |
| Keep the upper levels of the fork's trees | The replicas read each block about twice. At one event in 15 entries, 42% of the subtrees of 8 leaves must still be hashed. |
| One feed over several replicas | Each range needs a proven start, and only a bank with a third of all transfers would gain. |
| Races without the replica's count | Each of 14 excluded banks would read twice at the time of the highest load. |
