# One budget for the heap

**Problem.** Nodes that were sized by the manual ran out of heap together: in plain use, in a recovery and in its rehearsal. Eleven parts each took a fraction of the heap, a dozen more had constant sizes, and none subtracted the accounts. [The bug's entry](bugs/sized-heap-exhausted.md) has the runs.

## The shares

`HeapShare` lists each use with a minimum, a weight and a maximum. `HeapBudget` subtracts the collector's reserve, the state and the signature tables, and finds the highest multiple of the weights that fits the rest. `HeapMonitor` divides the heap again after each checkpoint. Every user reads its share when it adds something, so a share can fall at any time.

| Option | Verdict |
|---|---|
| The old fractions, of the heap without the state | Their sum was above 1. |
| Tiers that fill one after another | By calculation, either the 8 MB caches stayed small up to 4 GB, or a fork's keys got nothing below that. |
| **Weights between a minimum and a maximum** | Chosen. Small caches reach their old size early, and a large heap goes to the recovery. |
| A share for the signature tables | A key without a table is checked ten times as slowly, which is worse than any other shortage. So they count like the state. |
| Separate shares for copies and for a fork's keys | A short fork needs keys and few copies. With both reserved, 16 GiB and 200 million accounts left keys for 7 million transfers. They share one, which now has keys for about 30 million. |

| MiB of heap, accounts | Recent keys | Index tables | Replay blocks | Copies and a fork's keys | Preview |
|---|---|---|---|---|---|
| 256, 100,000 | 11 | 40 | 14 | 8 | No |
| 896, 30 million | 11 | 40 | 14 | 53 | No |
| 1,400, 10 million | 56 | 56 | 67 | 326 | Yes |
| 8,192, 10 million | 82 | 340 | 923 | 2,894 | Yes |
| 16,000, 200 million | 82 | 340 | 1,200 | 7,056 | Yes |

The gateway API's calls and the batches of faulty seats [use the collector's part](bugs/floods-outside-heap-budget.md).

## Copies of the state

**Wrong guess:** that skipping the preview and the rehearsal would be enough. A checkpoint keeps a page's old array once the page's undo log is full, so even traffic doubles the balances without any recovery, by calculation after 7 million transfers on 30 million accounts. A stalled checkpoint, a scrub, a restart snapshot, a download, a reload after a failure and `StateRebuilder` each make another copy. Two copies take at least 16 bytes an account, so no layout fits a fork into the 18 that the manual had named.

| Option | Verdict |
|---|---|
| Require two copies at the start | A node of 0.4.0 that was sized by its manual would not survive the upgrade. |
| Refuse transfers when the copies near the limit | The recovery that releases the checkpoint needs more memory itself. |
| Drop the checkpoint from memory | Reads, proofs and the recovery need it. |
| Move old snapshots to disk in the background | A winner touches every page within a fraction of a second, before a sweep could make room. It also needs a registry of snapshots. |
| **Count the arrays where they are allocated, and put further pages into mapped files** | Chosen. It is one place, `AccountPage.storeBalances`, for all the copies above. |
| The same in direct memory | It would take the memory that the operator has withheld by `-Xmx`, and share a limit with the sockets. |

Only the collector knows when an array is free, so `StateMemory` keeps a phantom reference for each 256 KiB. The count includes garbage, so `HeapMonitor` requests a collection near the limit, for at most a fifth of the time. A page in a file has no undo log, and is copied after each snapshot. It returns to the heap with the first such copy that finds room. The files have 4 MiB and no name. `SlotAllocator` reuses the slots of collected pages, and leaves an empty file to the collector. If one cannot be written, [the replica is discarded](bugs/full-disk-exhausts-short-heap.md).

The steady path gains one null check for each read or write of a balance, and one copy of 4 KiB when a page's log is full. It was not timed apart, because the machine was overloaded.

## What the first version missed

With `-Xmx256m`, a replica still exited after the recovery of a fork, in two runs of two. A heap dump had 28 MB of committed batches that distant voters can request, about 35 MB of surviving blocks that each feed kept for itself, and 60 MB of constant data where I had guessed 32. The batches now have a share, and a feed's blocks are soft references.

A tenth of the heap was too little for the collector: with 480 MB and 30 million accounts it ran 68 full collections, and the backlog had not cleared 90 s after the load. It now gets a fifth, up to 1 GiB.

## What is left

- The tables of pages take 2 to 6 bytes an account, and stay in the heap. A state that grows far beyond the size at which a start is refused still exhausts it, and [the node then pauses](heap-reserve.md).
- A replay keeps 8 bytes for each deferred transfer.
