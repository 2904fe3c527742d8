# The testbed at 300,000 transfers a second

## Problem

A run at this rate has 25 to 60 million transfers. Its records are copied to one machine with 8 cores and checked there while 31 machines wait.
Every bank's feed must be followed, which adds two events for each transfer. The checker read the records three times on one thread, and kept each feed event in a hash set.
The first run on 31 machines also showed pauses of 58 to 312 ms in each load shard, every 20 s. That is about 1% of the time, so they alone could set a bank's p99.

## Roofline

A transfer has about 11 bytes of entropy in the gateway records: its time, gateway, two accounts, amount and two receipt times.
Everything about an order concerns one row of the checker's table, so only the replay of the balances is sequential. It has three cache misses for each transfer, which can overlap.

## Decisions

Each figure is one run on a shared machine.

| Change | Before | After |
|---|---|---|
| Gateway records: order numbers as differences, a time base for each kind of record, and Huffman coding | 27 bytes a transfer | 16 |
| The exported entries, in the same way | 12 bytes | 7.5 |
| Records in 23 stripes by gateway, read in parallel and twice. Each stripe owns its gateways' rows, so no lock is needed. | | The two passes were under 10% of the main thread's samples |
| The replay finds a block's rows first, counts its cases once, and decodes on a second thread; huge pages | 35 s for 13.8 million | 17 s |

The last row was measured at a load average of 60, and its first run had 8 cores and a profiler, the second 16. A counter's atomic instruction between two rows had serialized their cache misses.
Together, 27 million synthetic transfers in 31 files, with 10 million accounts, take 12.3 s on 8 otherwise idle cores, and 756 MB of disk.
The old checker was not timed on those records. It took 14 s for the first run on 31 machines, which followed no feed, so the gain in time may be small.

**A feed is recorded as a count and a 64-bit sum for each block.** The load generator books events in a bit set for each block, so a repeated event counts once and a reversal withdraws only what it holds.
The checker computes the same sums during its replay. A violation now names a block, not a transfer.

**A load shard uses ZGC.** Four shards on one machine, at 10,000 a second each and with feeds, used 0.67 cores each without a pause of 1 ms, against 0.64 with the Parallel collector and pauses of up to 47 ms.
Their p99 was the same, 433 and 431 ms. The gain is expected where a host withholds processors and pauses are several times longer.
`run` keeps the Parallel collector: beside a whole cluster, [ZGC lost](gateway-path.md#the-load-generators-collector).

**Bulk files have their own sender thread,** and a trace is read ahead by a million rows. One thread that submits, or only skips, 2 million rows would delay every other gateway by seconds, and the report would blame the cluster.

**`cluster play` still waits for `drain_s`.** A host sees neither the other machines' shards nor a replica that is still catching up. An idle chain proves nothing, since gateways may be retrying or reading feeds.
A replica that stops early is not compared, so a wrong guess would weaken the check silently.

## What the load costs

With 1,000 gateways at 60,000 a second, the generator used 69 µs for each transfer: signing 32%, one socket write for each request 21%, receipts 21%, and the testbed's own code 7%.
So little was left to gain in the testbed. Fewer gateways, which sign larger groups, make a local run cheap.

## Changed checks

| Check | Change |
|---|---|
| `feed_matches_history` | Stricter: it covers every honest bank in every run, and a feed fails if it ends without a block whose first receipt is over 2 s old. For a final feed, that is the first final receipt. |
| The same | It compares sums instead of sets. Above a feed's confirmed height, the events of an incomplete block that is not yet due are no longer compared. Its cases are blocks, not events. |
| The read of a gateway | Deleted, because it was always true. Those reads are now reads of balances. |
| The drain | It also waits for the final feeds, and for a second without feed events. In the first epoch it accepts what another bank's replica has supplied, because a dead replica confirms nothing. |
| The end of a load | The senders stop before the records close. A generator that was behind its schedule went on sending, and the checker reported those transfers as forged. |
