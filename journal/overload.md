# Overload

## Problem

With 31 replicas on one 32-core machine, 60,000 transfers a second offered gave about 4,500 saved; the first version gave 33,000 to 54,000. One replica's counters showed the waste:
it received 801 MB for 466,000 entries of 116 bytes, stored 412 bytes for each, and the leader changed every few seconds.

| Cause | Effect |
|---|---|
| Signatures were checked before a batch reached the core. | A replica short of CPU left batches on its links and read their acknowledgements. So it requested copies from three holders every 40 ms, then whole blocks, and checked batches that had committed. |
| An origin admitted what it had answered in the last 1 to 2 s. | The standing queue was longer than the leader's deadline of 1.5 s, and than the clients' timeouts. |
| An entry expired after 8 s while its batch stayed in the pool. | The gateway sent it again, so the pools filled with duplicates, and the collectors took 9 cores. |

## Options

| Where the queue stands | Result |
|---|---|
| On the links, with better guesses about lateness | The previous design. The guess needed 62 missing batches, and failed for large ones. |
| In the pool, acknowledged at once | Not built. The leader's deadline would start before anybody could vote. |
| **In the pool, acknowledged after the check** | Chosen. The acknowledgement becomes a measure of the quorum's processors and links. |

| What limits an origin | Result |
|---|---|
| The time to commit | Not built. A slow leader could shrink every window. |
| Its own backlog of checks | Not built. It says nothing about the others, or about links. |
| **The time to a quorum's acknowledgements** | Chosen. Faulty seats can raise it only to that of the most distant correct seat, which the target covers. |

Blocks and batches are paced by the same time. The time to a prepare certificate was rejected, because faulty origins raise it by withholding, and the deadline has no room for a longer interval then.

## Each step on one machine

`peak.json` on 32 AMD EPYC cores. Single runs. The host made the virtual CPUs wait for the seconds in the last column, so neighboring rows differ by less than the noise unless the traffic shows the change.

| Step | Offered, measured time | Saved a second | Copies, of the batch bytes | Waited, s |
|---|---|---|---|---|
| Before; three runs | 60,000, 30 s | 4,142 to 6,338 | | |
| Checks behind the pool, and the window | 60,000, 30 s | 20,336 | | 634 |
| | 35,000, 30 s | 31,886 | | 1 |
| Pacing, longer waits before a fetch, less parity, grouped emulation | 60,000, 30 s | 24,409 | 25% | 327 |
| | 35,000, 30 s | 36,110 | 18% | 29 |
| Longer fetch steps, no rehearsal of a recovery | 60,000, 60 s | 43,831 | 12% | 48 |
| The compiler at a high priority | 60,000, 60 s | 51,007 | 3% | 2 |
| Receive rounds of 4 MB, and signature tasks of up to 4,096 entries | 60,000, 60 s | 43,332 | 1% | 87 |
| | 110,000, 60 s | 40,704 | 1% | 172 |
| Tasks of 1,024 entries again, with other changes to the ledger and the client | 60,000, 60 s | 39,623 and 33,228 | 1% | 147 and 705 |
| | 30,000, 60 s | 31,041 | under 1% | 281 |

Among the runs of 60 s at 60,000, the rate falls as the waiting rises. So the gain of the compiler's priority is not established.
At 110,000 the collectors rose to 3 cores. The load generator held 5 million pending transfers by then, but its share was not separated from the replicas'.

On four machines of 8 cores, whose network takes a fifth of their CPU, the first step alone raised about 3,000 a second to 16,000.
In the standard network test on `heavy-loss` it gave 60,056 a second at a p50 of 424 ms and a p99 of 561 ms, after a warm-up of only 25 s.

## Wrong guesses

- The emulation of each packet and the timeouts were the first suspects. They cost capacity, but caused no collapse.
- Rounds of 512 kB were taken to outrun the checks. A starved replica ran 20 of them a second, which is just the peak's traffic. It fell behind on its links again, and received 1,130 MB for 374 MB of log.
- Longer signature tasks were to save loop iterations. No gain showed, and `OverloadTest` found that junk could then delay a correct origin.

## Every link on TCP

Ten replicas on the emulated `heavy-loss` saved about 2,000 a second at each of 2,000, 3,000, 6,000 and 12,000 offered, one run each. At 2,000 the median latency was already 3 s.
So the figure that looked like a collapse is the capacity: at 300 ms and 3% loss a Reno connection carries about 33 kB/s, and votes, heartbeats and status take most of that.

## Faulty peers

| Fault | Options | Result |
|---|---|---|
| A peer hides congestion in its acknowledgements. | A proof of receipt does not stop an inflated round trip. **One rate for each bank's requested data,** which falls while half of the seats' links have a queue. More than the fault bound was rejected: the faulty seats and one replica that catches up would reach that. | In virtual time, beside two such peers on 50 Mbit/s, a catch-up gets under 2 Mbit/s without the limit and over 6 with it. |
| Each connection could hold 150 MB. | A shared pool would let faulty peers starve the others. **The bank that holds most is disconnected** above a total. | A correct bank is safe below an eleventh of the total. |

The share of a real CUBIC flow was not measured again. A simulated Reno flow keeps over 92 of 100 Mbit/s beside a catch-up.

## The rules with their constants

The manual summarizes these rules of 0.4.0.

- **Batches wait in the pool.** A replica reads every message at once, and checks signatures afterwards: those of a proposed block first, then equal shares for the origins. Batches that have waited 2Δ get a fifth.
  It never checks a copy, or a batch that has committed meanwhile.
- **Origins slow down.** A replica acknowledges a batch after its check. An origin limits its entries without a quorum's acknowledgement, so that this takes at most
  the quorum's round trip, Δ and 80 ms. Further entries wait for up to 2 s, and are then refused with `OVERLOADED`.
- **Uplinks keep some slack.** If most links have had a queue for 2Δ and one has a backlog, the origin lowers its rate to 90% of what it has delivered, and then raises it slowly. Meanwhile it waits Δ before it fetches a batch.
- **A catch-up gets what batches leave.** When most links have a queue or overflow one, a replica halves the rate of the blocks that it serves.
- **Gateways move.** A busy one spreads its entries over many replicas, and any gateway leaves a replica that is much slower than the others.
- **Blocks and batches grow.** While acknowledgements take longer than Δ and 80 ms, blocks are that much further apart, up to 200 ms, and batches half as much.
