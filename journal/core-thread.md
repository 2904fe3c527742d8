# What the core thread does for each block

## Problem

The core thread is serial. At 600,000 transfers a second it has 1.6 µs for each, and each millisecond of a block delays it twice: at the leader, and then at the voters.
A CPU profile of four replicas at 150,000 a second showed 1.6 µs.

## Roofline and changes

Only the execution must be serial. The shares are of one profile before the changes, and one of seven replicas at 300,000 a second after them. The second has 0.75 µs, because the ledger became faster too.

| Work | Before, ns | After, ns | Change |
|---|---|---|---|
| Execution | 720 | 360 | The ledger's own |
| Results tree: four SHA-256 compressions for each entry | 200 | 30 | Shared with two threads |
| Encoding a block, two copies and its checksum | 70 | Under 12 | The core only reserves the position. The thread that writes the record encodes it. |
| Search for stale verdicts | 25, and 90 on 31 machines with 4,000 keys | 0 | Verdicts name the version of the key set |
| Two scans for admin entries | About 25 | 0, by a later profile | A flag of the batch |
| Adding a block to the payment index | 55 | 55 | None |

In [an alternating comparison](catching-up.md#measurements) on an overloaded machine, which also switched the catch-up, the core took 1.72, 1.71 and 1.68 µs without the first three, and 1.38, 1.28 and 1.42 with them.

## The results tree

The header needs the root, so the tree cannot simply follow in the background.

| Option | Verdict |
|---|---|
| Hash the leaves on the workers, as if every entry were applied | Rejected by reasoning. It moves half of the work, and keeps 32 bytes for each entry in the pool. |
| Execute, hash in the background, and continue on a callback | Rejected by reasoning. The ledger would be ahead of its head, and each block would wait for two more wake-ups. |
| **Parts of 512 leaves, which any thread may take** | Chosen. A voter starts them from the proposed outcomes before it executes. The leader starts them afterwards. |

The core takes the parts that are left, and repeats any that a helper has not finished. So it never waits for a descheduled thread, and a host without helpers, such as the simulator, runs the same code.

## The heap

The promotion of 3 MB/s was expected to cause full collections. That is true only of the Parallel collector, which the testbed uses for replicas that share a machine.
With the launcher's G1 and 3 GB, 300,000 transfers a second promoted 2.7 MB/s, and young pauses took 5 to 21 ms. A histogram after about 25 million entries showed under 400 MB alive, most of it in the arrays of balances and key tables.
On machines whose hosts withhold processor time, the same pauses take 100 to 300 ms. No option was changed.

## The disk

Background files were already synced every 4 MiB, and the log bypasses the page cache. On 31 machines a sync of the log took 1.1 ms on average, so nothing was changed but a warning for a sync of 200 ms.
Eight runs on 31 machines logged it 19 times, some for the signer's single page, and often on several machines at once, which points to the hosts' shared disks.
**One sync took 3.6 s,** at 600,000 a second, while that replica wrote a snapshot and merged runs. Whether those writes caused it is not known.

While the log is in use, the writer of a large file now pauses for as long as each of its syncs took, up to 1 s. So it takes at most half of a slow disk's time.
`MergeLatencyBenchmark` at 600,000 a second for 14 s, alternating on a quiet machine, shows no difference: a sync's p99 was 6.1, 6.4 and 6.1 ms without the pause, and 5.3, 6.8 and 6.2 ms with it.
That disk is fast, and the runs include one merge of 160 MB at most. **A slow disk was not measured,** so the gain is unproven.

## What is left on 31 machines

In two profiles of `growth.json`, where the core took 1.4 µs, execution was 46% of its samples: 16% loading accounts, 13% the recent keys, and the rest the rules.
Acknowledgements of batches were 7%, the table of the payment index 7%, and the leader's results tree 7%. No single item is worth more than 0.2 µs, and none was changed.
Adding blocks to the index on another thread, and a table of account arrays that bypasses the pages, would each save an estimated 0.1 µs.

Not tried: storing a proposal before its execution, so that the write overlaps it; and checking the signatures of votes on another thread, which is 6% of the core at 31 seats.

## A third pass

Four profiles of `growth.json` on 31 machines, with 4,081 samples of the core, which took 1.3 µs a transfer:

| Work | Share |
|---|---|
| Execution: accounts 21%, recent keys 14%, the rest the rules | 45% |
| Acknowledgements of batches, 23,000 a second | 10% |
| The table of the payment index | 7% |
| Votes, mostly their signatures | 6% |
| Everything else, none above 3% | 32% |

| Change | Gain |
|---|---|
| An acknowledgement takes one lookup instead of three, and `Digest` has its own `equals`: a record's is a chain of method handles that the node's inlining depth cuts | [A half of their cost](fixed-cost.md#where-the-fixed-cost-goes). Twelve simulated runs have the same trace. |
| A key segment keeps its last height in a field | Not established. `LedgerBenchmark` on a busy machine took 524, 493, 584 and 577 ns without it, and 493, 562, 575 and 474 with it. |
| The default inlining limits | 500 against 553 ns in one pair. Not kept: they [double the compilation](jvm-options.md). |

The bound of 0.2 µs is far. Execution waits for four or five cache lines of each account, and no item of the rest is large. A block is executed twice in sequence, which is 17 ms of a transfer's 690.
