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
- **The repayment index is built once, when first needed.** Searching the winner for each replay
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
