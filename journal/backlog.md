# The backlog after a recovery, and where gateways go

## Problem

After a 60 s fork at 60,000 transfers a second, the backlog took 20 to 25 s longer than the recovery, and 92 s longer at 3% loss. A profile and the gateways' logs showed five causes.

- The admission limit decayed during the outage, and the clients reset their windows.
- Gateways of excluded banks connected only to a writable replica, and to a random one. A receipt with its proof has about 2 KB, so an average gateway needs 30 kB/s.
  By formula, CUBIC carries 34 kB/s at 300 ms and 3% loss. One bank in Asia still had 454 pending transfers 55 s after the heal.
- The lookups of two million displaced receipts, and the feeds, started together with the backlog.
- One refused lookup ended the stream's round, halved the window for entries and paused them.
- A feed verified the fork's certificates and proofs again for each current block of each displaced block.

## Decisions

| Choice | Rejected, and why |
|---|---|
| The limit stands still in an outage or a stall. | A high floor: every replica verifies what all admit, so it counts 31 times in an overload. |
| The replica holds the new epoch's entries during the replay, and batches them afterwards. | Batching during the replay: admission would read a ledger without the replayed keys and numbers. |
| A queue for each gateway, served in turn. | One queue: the last gateway gets no receipt for the whole drain, and fails over after 3 s. |
| The window keeps its size, and is at least 64. | A window that covers the backlog: 4,000 gateways with 64 each are already two seconds of capacity. |
| Lookups wait, so one sweep answers many. Feeds slow down to two batches a second. | Stopping the feeds: their clients, also those of 0.1.0, leave a replica after 15 s without progress. |
| Clients measure round trips ahead of time, and shuffle within a group of similar ones. | The first replica to answer: the clients of a runtime share probes, so all choose the same. |
| A client compares its wait with the latency that other replicas report. | A shorter timeout: every change of leader would move all gateways, and lose their order. Comparing heights: a slow replica's height advances too. |

One faulty gateway can keep the queue full, so the deferral ends after twice the outage. One bank can fill the backlog's queue, so half of the table stays free for gateways below their share.
A faulty replica can claim to hold entries, which costs its gateways 0.6 s and one search. It takes two to claim a low latency, and they attract only a client that has already waited 1.2 s.

## Measurements

Seven replicas on one machine, one run for each row. **A** is a fork of 35 s at 10,000 a second. **D** is a short fork with 24 s of outage at 3,000 a second. The drain is the time from the first new receipt until no transfer is older than 2 s.

| All changes, at a load average of 15 to 23 on 32 cores | Drain before, after | Refusals by active replicas before, after |
|---|---|---|
| A | 3.3 s, 0.7 s | 38,125, 18,494 |
| D | 3.6 s, 2.0 s | 12,421, 216 |

Each change was then switched off alone. Other work raised the load average to between 67 and 120, and equal runs drained in 2.2 and 6.5 s. **Only the counts mean anything**, and the times are given for completeness.

| Switched off | Count with it, without it | Drain without it |
|---|---|---|
| D: nothing | | 4.7 and 5.3 s |
| D: keeping the limit | 39 and 574 refusals, 9,996 and 11,104 | 3.4 and 12.6 s |
| D: the larger queue | 39 and 574 refusals, 11,820 and 15,763 | 7.3 and 8.2 s |
| D: holding entries | 574 refusals, 1,704 | 3.0 s |
| D: connecting before a replica is writable | 574 refusals, 5,587 | 5.9 s |
| A: nothing | | 2.2 and 6.5 s |
| A: deferring reads | Leaves hashed by a replica without feeds: 0.41 to 0.48 million, 0.72 to 0.89 million | 3.8 s |
| A: the signature cache | Signatures verified by the clients: 6,848 and 13,344, 111,005 | 12.9 s |

Keeping the window was not measured alone. The log of A has 0.7 million entries, so the lookups hash less than it once. A replica with two feeds hashes 2.1 to 2.6 million leaves:
feeds share trees with each other and with the lookups only through the block cache, so their work is linear, but not done once.

On 31 machines, with the fork of 60 s and 14 flooding:

| | Writes resume | Backlog cleared | Receipts replaced | Feeds current |
|---|---|---|---|---|
| `reference`, before | 15.2 s | 40.7 s | | |
| `reference`, without the cache and the corrections below | 10.1 and 9.6 s | 29.5 and 25.6 s | 32 and 26 s | over 45 s in the first |
| `reference`, without the last correction | 9.0 s | 26.6 s | 26 s | 43 s |
| `heavy-loss`, version 0.1.0 | 15.9 s | 108 s | | |
| `heavy-loss`, all changes | 8.7 s | 25.4 s | 26.3 s | 33.7 s |

The earlier resumption is the replicas' gain, not this one's. The cluster drains about 100,000 to 150,000 entries a second, at 70 to 90% of its CPU.
In the last run the two best-served regions were clear 14 s after the heal. The region with one replica for six banks drained 12,000 to 33,000 a second, and stalled for 2 s
about 11 s after writes resumed, at the client's limit of 9 s on repeated refusals. [A later entry](gateway-placement.md) removes that cause. The busiest bank's feed spends most of its time on results trees, index lookups and decoding.

## Wrong guesses

- An empty queue does not mean that the backlog is over. Europe, with six replicas for six banks, began its lookups while one replica served the six banks of another region. Now slow receipts also count.
- A writable replica is not always a good one. Gateways returned to their own while it was still catching up, and timed out there. Now it must be near their last receipt's height.
- A replica cannot see what its gateways have not sent. Lookups were answered while its gateways were 12 s behind. Now the client sends its entries first,
  and the lookups wait for the intake thread. The stall above remained, so this was not its only cause.
- Connecting early seemed to be the main loss for excluded banks. The distance mattered more, and a region with one remaining replica is now limited by that replica's uplink.
