# Content transfer and overlap in a recovery

**Problem.** After a 60 s fork by 14 of 31 at 60,000 transfers a second, writes resumed after 15.2 s. The target is 4 s. The winner has 2.55 million entries,
the displaced branch 1.86 million, and the replay 1.1 million.

**Method.** 31 machines of 6 cores, the reference network, and a flood by the 14. Each machine also runs its bank's load generator. The `recovery step` log lines give the times below, in seconds from the heal,
for a typical replica of the losing side. A quorum of 12 needs four of those nine. Each column is one run, on hosts with up to one stolen core, so differences of under a second mean little.

| Step | Before | Content and preview | The same, profiled | Longer steps, caches, heap | The same, `heavy-loss` | Index beside the winner, kept blocks; `heavy-loss` |
|---|---|---|---|---|---|---|
| Reports sufficient | 0.5 | 0.6 | 0.7 | 0.7 | 0.7 | 0.7 |
| Branches stored | 7.6 | 4.5 | 4.3 | 3.5 | 3.2 | 3.5 |
| Epoch record | 8.1 | 5.2 | 4.4 | 4.0 | 4.1 | 4.0 |
| Winner committed | 10.4 | 7.0 | 6.0 | 4.8 | 5.0 | 4.9 |
| Replay prepared | 13.1 | 7.5 | 6.8 | 5.7 | 5.3 | 4.9 |
| Replay committed by a quorum | 14.8 | 9.2 | 8.7 | 8.7 | 8.2 | 6.2 |
| First transfer saved | 15.2 | 10.1 | 9.6 | 9.0 | 8.7 | **6.6** |

The fetch fell from 315 to 74 MB. From the second column on, the runs also have the changes to gateways and clients, which act only after the replay. The changes within one column were not run apart,
but each acts on its own row.

## Content instead of signatures

By itself it cut the bytes to a quarter, and the fetch by 3 s. Rows of varints take 29 bytes with the outcome. Columns over ranges of 65,536 entries took 23 in a prototype, but a row format keeps each block self-contained,
so the store, the repair and the server need no ranges.

- **Every justify certificate travels,** and not only the first and last of each view. They are 2% of the bytes and 0.1 ms a block on a worker, and the extraction of proofs stays as it is.
- **A content-only block is a `FullBlock` without batch digests.** So all readers of results work unchanged, and whatever needs the whole block fails in `verifyStructure`.
- **A replay must not see whether a block is whole,** because the backfill can replace it at any time. Its queue therefore has only results, and its entries have zero signatures. That also makes rows lossless for replay blocks:
  they take a quarter of the disk writes, and a late replica fetches 30 MB instead of 130.
- **A whole request can be answered with content.** Otherwise a block whose signatures no honest replica has would stop every later catch-up.
- **No ranges by `history_root`.** The headers of a 60 s fork come in one answer. A ten-minute fork needs five in a row.

## The preview

A copy of the ledger follows the predicted winner and derives the replay in the background. Undoing and executing on the core thread would have been less code, but it delays the votes of the decision,
and moves the committed state before the record exists.

Derived replay blocks do not depend on the view. So a proposal carries only the header, a view change keeps them, and a block is due when a quorum has derived it. With a window of 48 blocks and the old rule, which made
the whole window due at once, a correct leader timed out in each of the first four runs, and every replica then undid and executed the replay again. Removing that, hashing
ahead on workers, and indexing the branches beside the execution of the winner, gained 2.1 s together.

## Wrong guesses

- **The link would limit the fetch.** It did not: 74 MB took 3 s, on machines with 10% of idle time. The kernel used 2 cores, the two JVMs' optimizing compilers 1.2, and the test network 0.6.
- **Steps of 65,536 entries would keep up with the download.** Each step waited in the pool behind up to 40 verifications, so the preview was seconds late. Steps are now six times as long.
- **Memory is free.** The resident size grew from 1.3 to 2.9 GB during the recovery, and these virtual machines take seconds for each new gigabyte. The heap now starts at an eighth of the memory,
  so normal traffic touches those pages. That costs resident memory at all times. It was not measured alone.
- **Old code is cheap.** Each displaced receipt's certificate made the core thread read nine blocks (0.4 s in all), and each event polled all reports against the index (0.4 s). Both are cached.

## Cold code

Two compiler threads were busy from the freeze to the end of the backlog. Executing a replay took 0.8 µs an entry in its only second of use, against 0.25 to 0.45 µs when warm. A rehearsal of a small fork at
each start would remove part of that; it was not built.

## What is left

The target was missed; [the next round](recovery-cpu.md) starts here. In the last run:

| Seconds | Step | Limited by |
|---|---|---|
| 0 to 3.9 | Fetch, and the decision | Processors, 93% busy. Results roots take 30% of the workers' samples, the index 30%, and the winner's execution 20%. Sending shared entries as numbers would save bytes, but no hashing. |
| 4.0 to 4.9 | Commit of the winner | It decodes each block a third time, for the index of entries. It may not start before the record. |
| 4.9 to 6.2 | Replay | The twelfth replica's derivation, which waits for memory, and one commit round. |
| 6.2 to 6.6 | First transfer | One commit. |

The signatures were whole on one replica after 55 s, and not yet on another. A ten-minute fork was not run: its replay has about 350 blocks, of which only 48 are derived before the decision.

A run also showed an old fault: a replica that caught up through the replay answered reads at its old certificate's height without the stale mark. Reads now stay stale until a certificate covers the replay.

## The rules with their constants

The manual summarizes these rules of 0.4.0.

From a freeze until the replay is committed, a replica fetches the blocks of the closing epoch *content-only*: the header, the justify certificate, and the content and outcome
of each entry that was not skipped. That omits the signatures. The header's results root authenticates it, and it gives the same state, receipts, proofs and replay.
The fetch starts with the certificate that caused the freeze, and uses the nearest holders at once. Its headers come in parallel ranges, each with a path to that block's history root. A slow or distant holder gets later blocks than a fast one, so that they arrive in order. A request that is Δ old and late by half of its holder's usual latency goes to a second holder too.

Whole blocks replace these afterwards, at 131,072 entries a second, starting after twice the outage and at most 30 s, or at once for less than 1 MiB of content.

While the reports and branches arrive, a replica predicts the decision. On a copy of the ledger, it executes that winner from the last checkpoint, looks the displaced entries up in the payment index below it, and derives the first
replay blocks. It adopts the copy only if the epoch record has the same winner, displaced segments and attested height. The copy writes nothing, and nothing is signed for it.
If the winner's ids do not fit in memory, the replay starts once the winner is committed.

A node that commits over 15,000 entries a second rehearses these steps on its latest blocks, once an hour, so that they are compiled. It also makes the kernel back up to 8 GiB of its heap with memory.
