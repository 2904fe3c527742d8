# Feeds at 300,000 transfers a second

## The problem

Every transfer is an event for two banks. A typical feed then has 20,000 events a second, and that of a bank which sends half of all transfers has 160,000.
Each must stay within 2 s of the chain. Two things stood against that:

- For each block, a feed indexed every key and hashed the results tree again, although the core had just built that tree. It then built a `Receipt` with 14 `Digest` objects for each event, only to encode it.
- A feed left a replica only after 15 s without progress. In a run on 31 machines, feeds on replicas with stolen processors were up to 34 s behind, while the others had a median of 72 ms.

## Roofline

These are estimates. A bank with one entry in 15 needs about 3 hashes of a multiproof for each event, so 170 bytes with the entry. Its client hashes one leaf and 4 nodes, at about 0.12 µs each.
A bank with every entry needs 74 bytes and 2 hashes. The replica has to read two account ids of each entry, and to copy the events: under 0.05 µs for each transfer.

## Serving

| Option | Verdict |
|---|---|
| Pack each subscribed bank's events on the core at the commit | Least memory, but the core is the scarcest thread, and a final feed needs another proof. Not built. |
| Keep blocks and trees for 2 s | 80 MB that each young collection copies. Not built. |
| Keep the last 65,536 entries, and older blocks through weak references | Chosen. A feed at the tip reads and hashes nothing, and one that is further behind reads the disk as before. |
| Build a `Receipt` in the client only on demand | Not built. Every caller reads all receipts, and decoding them is a seventh of the client's time. Their paths are views of the multiproof. |

The key index of a block is now built on first use, which a feed never makes. The multiproof is that of the submit stream.

Four replicas at 46,000 transfers a second, one run each on an overloaded machine: a replica's feed threads took 0.060 cores before and 0.018 after. Each feed had over 40% of the transfers.
The executed block, the lazy index and the multiproof were not measured apart. With seven replicas at 60,000 a second, those threads took 0.016 cores, or 0.27 µs a transfer.

In the client, a quarter of the time went to the keyed sum, which encoded and hashed a 53-byte id for each event. For blocks of version 4 it now hashes the leaf index with a secret
value of the block, and takes 6%. Older blocks keep their sum, because stored cursors have it. What remains is about 1 µs an event, half of it SHA-256.
A feed with every entry [catches up](client-throughput.md#all-changes-together) at 415,000 events a second or more: 2.6 times the busiest feed at 300,000 transfers, but only 1.3 times that at 600,000.
The window of non-final events was a map that hashed a header for each event. It is now a queue, still of at most 16,384 receipts.

## Failover

| Option | Verdict |
|---|---|
| Shorter timeouts | A change of leader would move every feed, and each move costs an audit at the own replica later. Not built. |
| The replica says that it lags | Built first. It needs a new field, and a replica that is cut off knows least. Dropped. |
| The client suspects, and moves only to a replica that is ahead | Chosen. A second of silence or an old newest block starts probes. A wrong clock can only cause probes. |

The probes go to the nearest other replica, then the 2nd, 4th, 8th and 16th, 250 ms apart, so they leave a failed region. The heartbeat went from 1 s to 400 ms.

Two mistakes were found by reading, before a run. The age of the newest block was first compared at each poll, which includes the wait for a heartbeat, so an idle chain caused probes.
And a replica that was 2 s behind passed the test for a return, because its first batch waits until it has the blocks of the call's time. The return now compares its height with the feed's.

Seven replicas on `reference` at 60,000 a second, one run each:

| The bank's replica | Its feed's greatest lag | The other feeds' |
|---|---|---|
| Paused for 10 s | 1.23 s | 0.14 s |
| At 5% of its processors for 12 s | 1.35 s | 0.11 s |

On 31 machines, one run each, with the first version of the failover: in `growth-moving.json` no feed was more than 0.55 s behind, and the feed threads took 0.028 cores on average, or 0.09 µs a transfer.
In `growth-region-lost.json` the p99 was 0.54 s, but two feeds reached 2.12 s. That run had a stall when the ten replicas restarted; the cause of those two was not examined.

A lead of 16 blocks is 0.8 s under load, but 6 s on an idle chain. The first batch of a new feed may take 4 s before probes start, and that after a recovery 15 s.

## After a large fork

A feed reads the displaced branch with the blocks that replaced it, and then the winner and the replay. To prove one event, the replica needs the results tree of its whole block, so its work follows all entries and not the bank's.
On 31 machines, after 60 s at 300,000 a second, 58% of the feed threads' time rebuilt those trees, on one thread for each feed. Over the whole run, 3.7 of 8 cores were busy.

These are estimates for ten minutes at 60,000 a second: 95 million entries to read, and 6 million receipts for one bank. The costs of an entry and a receipt are from the runs below.

| Stage | Cost | Seconds |
|---|---|---|
| Decode and hash the blocks | 0.2 µs an entry | 19 on one thread, 6 on three |
| Select and encode | 0.12 µs an entry | 11 |
| Verify in the client | 1.7 µs a receipt | 10 |
| Send, if the bank has lost its replica | 165 bytes a receipt, at 200 Mbit/s | 40 |

So an excluded bank's feed is bound by the link. That of a bank with half of 300,000 transfers a second needs about 2.5 GB after a fork of 60 s, and cannot be current within a minute.

| Change | Cause | Gain |
|---|---|---|
| `ReadAhead` decodes and hashes the next 65,536 entries on half of the processors. | One thread hashed and encoded. | See below. |
| An audit waits until the feed has caught up, for at most 120 s. | Each excluded bank's feed read both branches twice at once: 40% to 100% more, by calculation. | Not timed. |
| The client remembers its checks of the culprits' keys. | They took 12% of its time with two culprits, and recur in each batch. The testbed's verifier hid that. | The client's thread took 1.6 to 1.8 s instead of 1.9 to 2.1 s. |

A new feed read 213,000 reversals and 513,000 events from an idle replica, after a fork of 90 s at 40,000 a second with four replicas. The replicas and the client shared four cores. Seconds of the second and third pass:

| Runs | Before | After |
|---|---|---|
| One pair without the vector kernel, second pass only | 7.7 | 6.7 |
| One pair | 6.1, 5.8 | 3.1, 2.9 |
| Three alternating pairs, later, at a load average of about 80 on the machine | 5.6, 5.0; 4.2, 3.8; 4.6, 4.9 | 5.0, 4.2; 4.2, 3.7; 5.5, 5.2 |

The replica's processor time stayed at about 5 s, so reading ahead can only gain on idle cores, and the alternating pairs show no gain. A bank with most of the entries took 11 to 15 s in both versions, of which its client's thread took 9 s.

On 31 machines, one run each, with other changes:

| Fork of 60 s | Feeds current, in seconds from the heal |
|---|---|
| 60,000 a second | Median 18.5, and 29 of 31 within 30. Bank 0's took 44.4 on a machine with half of its processors withheld, and bank 5's 32.7. |
| 300,000 a second | 27 of 31 after 60 to 92, and four never. The feeds had hardly advanced until 50 s after the heal, because they yield to the backlog. |

**Not built.**

- Keeping the trees of the execution takes 64 bytes an entry. With only the levels above 16 leaves, a bank with one entry in 15 still needs two thirds of the subtrees.
- A low priority for the threads that read ahead: they take the locks of caches that the core uses.
- Leaving a slow replica during the reversals. A feed moves only on a settled batch, which is the likely cause of bank 0's 44.4 s.

**Wrong guess.** The busiest bank's client seemed to be the limit on 31 machines. Its profile had about a third of a core.
