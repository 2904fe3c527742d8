# Ledger state: pages, undo and replay

## Problem

The consensus thread executes every transfer, over 10 million accounts, and must produce a state root
about every 5 seconds without stopping. It must also undo any number of blocks and replay millions of
displaced entries in bounded memory. The target was 150 ns for each transfer.

## Decisions

- **Copy-on-write pages of 512 balances.** A page is also a snapshot chunk and a Merkle leaf. A
  snapshot only marks pages as frozen; another thread hashes them, and unchanged pages keep their hash.
  The price is that one sparse account costs a whole page, so pages are limited for each bank.
- **Undo from outcomes, not an overlay or a journal.** An operation that would change nothing is
  rejected, so each applied entry can be inverted from its own bytes. This is why funding approvals
  stay in the state after their account opens.
- **Radix tables for pages and gateways.** Banks choose their own ids, so they could make them
  collide in a hash table with a fixed hash function.
- **One replay for each decision, each with its own retry passes.** In one merged queue, a second
  epoch change could put new funds ahead of a retry, and apply a transfer that a displaced replay
  block had already reported as rejected.
- **A replay always verifies admin signatures.** Verifying only after a rotation above the fork is
  not enough. If the displaced branch rotated the key and the winner used that sequence number for
  something else, the surviving history has no rotation, yet later displaced entries carry the other key.
- **The repayment index is built once, [before the first replay block](recovery-speed.md).** Searching the winner for each replay
  block would be quadratic when both branches rejected many of the same transfers. It costs one more
  read of the displaced blocks (two with several segments), and memory for each rejected or
  cancelled entry in them.

The alternatives in this list were rejected by reasoning and were not built.

## Measurements

`LedgerBenchmark` in the ledger's tests: 31 banks, 10 million accounts with Zipf access, 4,030
gateways, blocks of 10,000 transfers, signatures checked in advance, blocks in memory. One thread of a
shared 32-core AMD EPYC machine at load average 6 to 8, JDK 25, 4 GB heap. Ranges are over the rounds
of one run, without the first round for transfers and the first two for the checkpoint.

| Operation | Cost |
| --- | --- |
| Transfer, with a checkpoint every 300,000 (page copies included) | 241 to 317 ns |
| Transfer, with a checkpoint every 2,500,000 | 209 to 240 ns |
| Snapshot, on the consensus thread | 0.5 to 3.2 ms |
| State root, on another thread | 79 to 92 ms |
| Undo of 2 million entries | 190 to 208 ms |
| Replay of 2 million entries | 368 to 808 ms |
| Loading the genesis | 66 ms |
| Decoding the 19,593 chunks of a snapshot | 117 ms |
| A 4-bank genesis with its state root | 12 microseconds |

The target of 150 ns was missed. At 500,000 transfers a second, 240 ns is 12% of the thread.

Variants, in consecutive runs with a checkpoint every 300,000 transfers:

| Variant | ns for each transfer |
| --- | --- |
| No prefetch pass | 418 to 498 |
| Load the balances of 64 entries, then execute them (chosen) | 249 to 310 |
| Also load their gateways | 269 to 377 |
| The same for 256 entries | 284 to 438 |

Only the first difference exceeds the noise. A run with transparent huge pages at load average 14
gave 416 to 530 ns, which says nothing about huge pages; they are worth measuring on an idle machine.

## Balances are written in place

**Problem.** With pages that share rows of 16 balances ([checkpoints](checkpoint-bursts.md)), each checkpoint at peak load left 30 MB in 200,000 new rows
for the collector to promote. Young pauses took 50 to 100 ms, and every replica needed a full collection within two minutes.

| Option | Promoted for each checkpoint | Verdict |
|---|---|---|
| Rows of 16 | 30 MB, measured | Replaced. |
| An immutable page and an overlay of changed slots | about 20 MB, estimated | Too little gain, and slower reads. |
| Write in place, with a linked undo log that the collector frees | about 4 MB, estimated | A snapshot that stays, such as the checkpoint during a fork, retains the log without a bound. |
| Write in place, with 252 undo records in the page's array; copy the page when they are used up | about 8 MB, estimated | Chosen (`BalanceArrays`). A changed page takes 6.5 KB instead of 4.8 KB. |

With 31 replicas at 60,000 a second on one machine, during the same 60 s fork, one run each:

| | Young pause, median / 90th percentile | All young pauses | Full collections | A full collection |
|---|---|---|---|---|
| Rows | 81 / 119 ms | 32.8 s | 9 | 330 to 1,120 ms |
| In place | 53 / 81 ms | 21.5 s | 2 | 170 to 590 ms |

The last column is from the recovery that followed. Other modules also changed between these two builds.

**No gain.** Two changes were measured with `LedgerBenchmark` in three alternating runs on an idle machine, and dropped.

- Prefetching pages, rows and balances in three separate loops: 256 to 415 ns for each transfer, against 251 to 388 ns.
- Encoding a page's balances with one bulk copy: a state root in 72 to 107 ms, against 77 to 119 ms.

Half of a state root and most of a results tree is SHA-256 itself. Only hashing several messages at once with vectors would cut that; it was not built.
