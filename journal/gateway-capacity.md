# One replica's capacity for submissions

## Problem

Busy gateways now spread over the replicas of their region, so one replica must take 100,000 entries a second, mostly of other banks, and a sudden multiple of its load.
A gateway could have 8,192 entries in flight, which is 18,000 a second at 450 ms. The limit on batched entries started at 256 and doubled once in a round trip.
One thread checked all signatures. By the rules, a single used id also refused its whole group and the rest of its round, and 1% of the orders are repeats.

## Changes

| Change | Reason |
|---|---|
| The limits derive from 131,072 entries a second. A gateway may have 65,536 in flight, and a stream 1 MiB. | The old window of 256 KiB held 1,800 single entries for each batch interval. |
| While receipts take under 1 s, a replica batches up to 24,576 entries and queues 65,536, whatever its last commit rate. | A fixed high floor would count 31 times in an overload. The [submission window](overload.md) paces the burst. |
| Queues take turns by the entry, and leave half of each interval's budget to new requests. Only a bank's longest queues are refused. | A turn for each group gave a bulk file 256 times the share of a small gateway. |
| A stream may put one used id into a batch for each 16 new ones. The block skips it. | At 1% repeats, 92% of all full groups have one. A hit weighs 16 at each receiver, so a stream can at most double its weight. |
| Several threads check batches, which reach the core in order. The core reuses the checked batch and its digest, and searches only the blocks above the index. | Admission had cost the core 0.8 µs for each own entry. The new cost was not measured alone. |

## Figures

These changes were measured only together, and with [packed receipts](packed-receipts.md). Four replicas, the reference WAN, 1% repeats, no feeds; one client sends 101,000 a second to one replica, of 110,000 in all.
The two versions alternate on a quiet 32-core machine.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before (8160a576) | The client reached its bound of 1,048,576 open submissions | The same | The same |
| After (69d097b3): p50 / p99, ms | 338 / 449 | 263 / 419 | 347 / 439 |
| That replica's gateway thread; admission; lookups, cores | 0.17; 0.08; 0.08 | 0.16; 0.08; 0.09 | 0.17; 0.08; 0.08 |

The rest are single runs, on a shared machine unless they have 31 replicas.

| Case | Result |
|---|---|
| 1,000 gateways send 101,000 single entries a second to one replica | p99 700 ms. The gateway thread took 0.85 cores, so this is near its limit. An earlier run, with feeds and a lagging replica, had 3,285 ms. |
| A file of 2 million rows, 31 machines | Saved in 18 s. Other transfers had a p99 of 511 ms, and 739 ms in the file's bank. |
| The same on 7 replicas with uplinks of 100 Mbit/s | Saved in 31 s; 987 ms, and **1,171 ms** in its bank. The load generator paused for up to 342 ms. |
| 180,000 a second offered to 4 replicas whose uplinks carry 69,000 | All were saved in the end. The gateway thread took 0.05 cores, and a replica had 2.4 GB resident, as at a light load. |

A flood from a program that ignores refusals was not run.

## What failed

- **Several socket loops** (5368563d, reverted). Connections beyond the first 256 got loops of their own, which each batch interval asked to poll. TLS and sockets are 60% of the thread, so this should have doubled its limit.
  It lost both pairs: p99 6,316 against 4,792 ms at 105,000 a second, and 9,273 against 2,318 ms at 62,000. It also cost up to a fifth more CPU. The machine was saturated, more so in the runs with the loops, and gateways moved in all four,
  so this does not prove the design wrong. But every batch waited for the slowest loop, and the replicas that need help are those that lack CPU.
- **A repeat of a pending entry was batched too.** If that entry was then refused, the repeat was refused with it, and still executed. No promise broke, because a refusal leaves the outcome unknown, but a randomized test saw a balance without a receipt.
  Only ids that a block has used are batched now. That test timed out in 5 of 12 runs before the fix, and in none of 35 after it.
- **The exemption of short queues had no bound.** The shares of 64 flooding gateways form a harmonic sum, which filled the table. It now ends at twice the queue limit.
- **A batch interval of 20 ms** should save 15 ms at p99. At 300,000 a second on 31 machines, p50 rose to 5 s, in one run whose hosts also withheld more CPU. The interval stays 40 ms.
- **Pending entries as the source of promotion.** A replica with 1,400 own entries a second of 105,000 promoted 11 MB a second, and one with 10,000 of 39,000 about 5. So it follows the total rate.
  Only a replica with 100,000 own entries a second and a young collection each 0.5 s promotes its pending entries, 50 MB a second in all.
