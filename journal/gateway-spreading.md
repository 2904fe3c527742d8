# Groups and spreading for large senders

## Problem

With one bank sending 48% of 120,000 transfers a second, 31 machines saved 95,610 at a p99 of 28 s. That bank's replica sent 600 Mbit/s, because an origin sends 30 copies.
Groups did not form either: the client signed whatever was waiting, and an idle event loop leaves almost nothing waiting. One stream's 8,192 entries in flight limited a client to 16,000 a second.

## The bound

A packed entry has 41 bytes and a group's header 65. The table is computed for 300,000 a second, of which one bank sends 144,000 in a region of seven replicas. It has the busiest uplink in Mbit/s, without packet headers, parity and receipts.

| Design | Signed alone | Busy gateways in groups | Between regions, in groups |
|---|---|---|---|
| Its own replica | 3,660 | 1,420 | 3,000 |
| Spread over its region | 560 | 240 | 3,000 |
| Spread evenly over all 31, the floor | 250 | 120 | 3,000 |
| A regional relay | 820 | 340 | 490 |
| A relay and spreading | 310 | 140 | 490 |

With a relay the origin sends one striped copy to each of five regions, and each replica forwards 0.84 of all entries' bytes. A test machine sends about 500 Mbit/s, so neither groups nor spreading suffice alone.

**The relay was not built.** Alone it is worse than spreading. It adds a hop, signed batches, and erasure coding against faulty relays. It is the only option that cuts the traffic between regions, which is its case if that is billed.

## Decisions

| Decision | Rejected, and why |
|---|---|
| A token bucket of 100 requests a second, with a burst of 16. A full group never waits. | Bounding the unacknowledged groups: the only acknowledgement is the receipt, 400 ms later. A fixed delay would slow a quiet gateway. |
| A client is busy by its own rate of submissions, above 1,024 in a second. | By its entries in flight: in every stall 4,000 quiet gateways would open 24,000 connections. By a replica's signal: that was the redirect, which took 750 ms to start and 30 to 60 s to undo. |
| It uses its site, and one replica for each 750 a second. | The site alone: at 600,000 a second each of seven uplinks would need 440 Mbit/s before headers and receipts. |
| A group goes to the least (outstanding + 64) × latency². | A claimed load: a faulty replica would claim none. Claims can only raise their own replica's cost. |
| A busy client asks for no order. | With rounds, one mixed group refuses all later ones. **This weakens a documented promise** for clients above that rate. |
| Each stream has its own window. Above 1,024 it shrinks while the latency has risen by 150 ms. | Growth until a refusal: a bulk file would fill 2 s of queue at every replica. |
| Workers help to sign a request of 128 groups or more. | |

A review found two ways for faulty replicas to abuse the choice. One that refuses at once has nothing outstanding and attracts everything, so 4,096 refusals beyond its receipts now suspend it.
Several could refuse one entry in turns and restart its wait, so from its fourth attempt an entry stays with the primary stream, which has the timeouts.

## Measurements

14 replicas in two regions 140 ms apart, on one quiet 32-core machine without a limit on the uplinks. Two banks send 85% of 60,000 a second through three gateways each. Medians of three alternating runs, with the worst.
The rows without spreading had it disabled in the code, and those without groups had `group_limit` 1.

| | Highest uplink, Mbit/s | µs for each transfer and replica | p50, ms | p99, ms |
|---|---|---|---|---|
| Neither | 334 (356) | 17.9 (18.0) | 420 (448) | 1,451 (2,814) |
| Groups | 128 (129) | 10.6 (10.7) | 298 (299) | 436 (439) |
| Spreading | 87 (90) | 18.0 (18.4) | 387 (395) | 560 (571) |
| Both | 45 (46) | 9.8 (10.7) | 362 (366) | 505 (509) |

The mean group was 6.4, because the quiet gateways sign 15% alone; a busy one's follows from its rate, about 90. **Spreading cost 64 ms** where the uplink was no limit, presumably because six of 13 streams went to the other region.

31 machines with both changes, one run each. The replicas' limits and the batch format changed at the same time.

| Load | p99, ms | Also |
|---|---|---|
| Two banks send 85% of 300,000 | 470 to 690 by load machine; one had 1,091 | |
| The same at 600,000 | 1,356 | The leader's uplink was 681 Mbit/s, so it now gets about a fifth of a share. |
| The busy banks change every 15 s | 557, 791 and 1,024 | The last has both in South America. The rate's average took 2 s to open the far streams, and now takes 0.5 s; that was not measured again. |
| A file of 2 million rows beside 90,000 a second | 511 for the other transfers, 739 in its bank | It took 18.3 s, which is 109,000 a second through one client. |

On one shared machine with ten replicas, one client saved 190,000 rows a second. With each row signed alone it saved 72,000, on 0.7 cores of its loop and 0.75 of workers. The serial signer was not measured.

## Not solved

- A client sends in the order of submission, so its own single transfers waited 6.4 s behind the file. A file needs its own client.
- 200 gateways with 900 a second each are all quiet. They leave their replica only once it is slow.
- Far streams open by the rate alone, also while the near uplinks have room.
- Far streams were measured only with at most 0.5% loss.
