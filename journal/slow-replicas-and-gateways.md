# Leaving a slow replica

## Problem

At 300,000 transfers a second the worst bank's p99 was 26 s. In a later run 1.48 million committed transfers had no receipt 10 s after the load. Their replicas were hundreds of blocks behind.

The client compared replicas after a wait of 1.2 s, but with a full window it counted only silence, and a lagging replica is never silent. At 75 transfers a second the window is full after 850 ms.
A failover also closed the stream, so leaving early lost receipts, and timeouts had to grow: 3, 6 and 9 s for two faulty sites.

## The bound

A transfer takes about 600 ms, so those in flight are 1% of a minute. For a worst bank's p99 of 1 s, a gateway must leave before the replica is late, and must not return to try it.

## Decisions

| Decision | Rejected, and why |
|---|---|
| A replica whose machine is paused or behind while most are not marks itself `degraded`: for 3 s, and for 30 s after a repetition. Gateways move at once, and return when the mark is gone. | The age of the newest block: it depends on clocks, and a faulty leader's timestamps would move every gateway. |
| From a wait of 750 ms the client leaves if half of the probed replicas are 150 ms faster. The replica reports its own lag, for idle gateways. | Sending each late entry twice without a comparison: every leader change would reorder and duplicate all entries. |
| The abandoned stream stays open for 9 s. Its entries are sent again in their old groups, which are then all used or all new. | |
| Those resends have a budget of one for ten receipts. | |
| While the cluster commits, the second and third timeouts are 1.5 s. The count restarts only when every moved entry has a receipt. | Restarting it with the oldest entry's receipt: a faulty replica then saves one entry for each failover. |
| Timeouts grow with the lesser of the client's own receipt latency and the probed replicas' median. | Either alone: a faulty replica can deliver slowly, and claims are not verified. |

## Measurements

One run each. The first rows have only the comparison, with a margin of half the others' latency, and the open stream.

| Setting | p99, ms | Worst bank's |
|---|---|---|
| Ten replicas on a shared machine, 50,000 a second, two at 20% of the CPU | 580 | 1,040 |
| 13 replicas, the busiest bank's region killed | 856 while it is down | |
| 31 machines, 300,000 a second, five at 25% | 1,054 | 1,882 |
| 31 machines, ten killed | 1,196 while they are down; **9,372** while they catch up | 1,237; 10,224 |
| 31 machines without faults, 283,000 a second signed alone; hosts withheld up to half of five machines | 1,253 | 2,247, where healthy banks had 790 to 950 |

The last row led to the `degraded` mark and the smaller margin. With them, at 290,000 a second, the load machines' p99 was 720 to 1,005 ms, and two had 1,284 and 1,884. So the target of 1 s for the worst bank is still missed.

That first mark needed 450 ms of slowness and always lasted 30 s. It hit 13 of 31 replicas, six of them only once, in the warm-up. The others then sent 450 to 660 Mbit/s.
It now needs 900 ms, lasts long only after a repetition, and a replica with full links takes no moving gateway. **Those three changes were not measured.**

With links limited to about half of the offered load, the log had 1.05 entries for each transfer, so resends added 5%.

### Under junk

Mock replicas show a gateway passing two faulty sites within 8 s. In one run of `ten-liars-peak.json` on 31 machines, the longest wait was 6.3 s.

**On a saturated machine the target of 10 s was missed.** 31 replicas ran on 16 shared hardware threads at 5,000 a second, and the ten best-connected sent three kinds of junk.
Other work took a varying part of the machine, as the p99 before the attack shows, so the rows do not compare the changes. No run has the old client.

| Client | p99 before the attack, s | Longest wait, s | Without a receipt after 10 s | Connections of 1,000 gateways |
|---|---|---|---|---|
| Short timeouts only while others report receipts | 2.9 | 25 | 49 | |
| Also while their heights rise, and until all moved entries are saved | 6.0 | 42 | 708 | 11,817 |
| Timeouts follow the claimed latency; the `degraded` mark | 9.2 | 43 | 14,579 | 13,144 |
| An overloaded replica reports its oldest wait; timeouts grow after three failovers | 45 | 48 | 132,217 | 10,340 |
| The final code | 18 | 40 | 572 | 11,181 |
| The same without comparisons, the mark and the short timeouts | 2.4 | 44 | 5,271 | 2,935 |

In the third run 73% of the timeouts came after 3 to 4 s, and in the fourth 26%. The last run saved more (4,317 a second against 3,969) on a less busy machine, so the moves may cost a saturated cluster some capacity.

The moves were not the cause: the last row waited as long without them. Junk had [a constant rate](heavy-origins.md#slow-machines), which on half a core leaves less than the honest load.
13 replicas on seven cores, at 4,000 a second, had the same three kinds from four seats. The old version is `353aee8f`, and the new one has all changes up to `29d0a6b2`. They alternated, and the 31 replicas were not run again.

| | Old | New |
|---|---|---|
| Longest wait of an honest bank's gateway, s | 12.1, 17.0, 31.2 | 9.4, 9.6, 6.9 |
| Longest wait of a faulty bank's gateway, s | 12.3, 14.7, 32.3 | 9.7, **10.6**, **11.2** |
| Runs that passed | 2 | 3 |

So the target of 10 s is still missed. On a slow machine, one junk batch delayed everything else by over half a second. It is now [checked in parts](heavy-origins.md#large-batches-in-parts), and these runs were not repeated.

On six cores the testbed uses only the C1 compiler, and that cluster fell behind before the attack.

## Wrong guesses

- A test with mock replicas showed the timeouts of 1.5 s passing two faulty sites. After the load ends, correct replicas are idle and report no latency, which looked like a stall, so the long timeouts returned. Their heights now count too.
- Keeping the old stream open seemed to make short timeouts harmless. On a saturated machine every gateway then moved each 3.5 s.
- The replicas' claimed latency seemed to show an overload. It is 0 without a receipt in the last 300 ms, so an overloaded replica looked idle.
