# Origins that ignore their window

## Problem

Ten origins that kept a backlog of large batches gave honest banks a p99 of 3.1 to 4.4 s on real machines, and removed honest leaders ([the runs](leader-measurements.md)). The traces showed two causes:

- **Junk took all spare capacity.** Fair queueing orders the work but does not limit it. The committee ran at 200,000 entries a second, so queues formed on every link and processor, and one slow replica's timeout joined the ten faulty ones.
- **Large batches were fetched many times.** A requester asks three more holders every 40 ms, and a batch of 1 MB takes ten times as long to arrive. One replica received up to a million copied entries a second.

The simulator had no bandwidth limit. With `BatchBandwidthModel` it shows the leader changes of `withheld-junk` on the code that already had the rule for lagging voters, so that rule was not enough.

## Options

| Where to limit | Result |
|---|---|
| The leader's selection | Not built. It owes ten origins 55,000 a second, and checks and fetches happen without it. |
| Origins with invalid entries | Not built. It stops only the modes that we wrote; valid entries cost the same. |
| A window of acknowledged batches | Not built. Replicas fill it with different batches, none of which reaches a quorum. |
| **The rate of acknowledgements** | Chosen. Checks, fetches, waits and proposals all follow the acknowledgement, and a correct origin's window already reacts to it. |

The limit is relative to the median origin, so a backlog after a recovery or a general overload does not meet it. The shared rate, 54,600 a second, is near the whole peak.

## Each step in the simulator

31 replicas, 400 Mbit/s, 60,000 honest entries a second, the best-connected ten faulty; one run of 8 s each.

| Step | `unequal-junk`: committed a second; longest wait | `withheld-junk`: copied entries a second and replica; longest wait |
|---|---|---|
| Before | 200,000; 0.8 s | 180,000; 2.6 s, three leaders removed |
| The rate limit, and random delays before copies | 115,000; 0.5 s | 155,000; 2.5 s, one removed |
| Requests are charged to the origin | 122,000; 0.6 s | 140,000; 2.5 s, one removed |
| Duplicates are charged too | | 20,000 after 65,000 at first; 0.9 s, none removed |

The last step also made the model cancel queued copies as a real server does, so its gain is not separate from that. The code before still loses its leader in the corrected model.
Copy rates of 100, 40 and 15 entries a millisecond gave waits of 0.9, 0.8 and 0.8 s; we took 50.

## On real machines

One standard network test on `reference`, with the best-connected ten faulty. The earlier figures are from another placement and older code.

| Mode | Honest banks' p99, ms: before; after | The faulty banks' gateways | Leader |
|---|---|---|---|
| `unequal-junk` | 3,112; 717 | 4,259; 4,456 | Stayed |
| `forged-junk` | 3,129; 782 | 4,521; 4,882 | Stayed |
| `withheld-junk` | 4,358; 696 | 4,947; 2,982 | Stayed |
| `censor` | 2,506; 2,474 | 2,899; 2,441 | Replaced after 1.7 s |

The run failed one check. `withheld-junk` went on through the drain of 8 s, at whose end 326 transfers of faulty banks' gateways had no receipt. Their last errors name other faulty replicas of the same and the next site.
A faulty origin's real batches wait behind its junk, which now takes longer to drain. The credit for an occasional large batch was added after this run.

## Wrong guesses

- A base weight of 4,096 limited little: the faulty origins' own uplinks kept their backlog just below it.
- Charging every request let one faulty replica hold a correct heavy origin to its allowance. Each seat now counts once for each batch.
- A timeout for each origin would release ten large batches at once. There is one for all.

## Censorship

Only a batch that a quorum had from its origin started a wait, so a leader could censor an origin that lacked one link. Any other due batch now starts its wait 5Δ later, which leaves the voters time to fetch it.

## Giving heavy origins the idle rate

Under `unequal-junk`, a correct bank that offers 10,000 entries a second gets 4,600 (`WideAreaAttackTest.carriesALargeBankWhileFaultyOriginsSendJunk`).
A second token bucket let heavy origins also use what the others left of 109,000 a second. With the other 20 banks idle, that bank then got 8,100. It was not kept:
the test still failed, `OverloadTest` saw 116,600 entries where it allows 100,000, and by calculation the gain ends as the other banks approach the peak.

Faulty origins can send valid entries and obey their window, and then look like correct large banks. So no rule guarantees one of eleven such origins more than an eleventh of the capacity that the others leave.

## Slow machines

The shared rate can exceed the whole capacity of a slow committee. In the simulator, 13 replicas checked 20,000 entries a second, honest origins offered 10,000, and four seats sent `withheld-junk`. One run each:

| While a replica's own batches are acknowledged late | Honest entries a second, in the periods from 3 to 18 s of the attack |
|---|---|
| The full rate | 7,500 to 8,300, so the gateways' queues grow without a bound |
| **An eighth, for three deadlines** | 9,300 to 13,500 |
| A sixteenth, and a timeout of 20Δ | 8,400 to 15,800 |

With 12,000 checks a second, an eighth without the three deadlines gave 3,000 to 5,200 of 6,000. A junk batch then takes 680 ms, which no rate can hide.

### Large batches in parts

With 10,000 checks a second, honest origins got half of their 4,950 entries a second, although the replicas were idle for a quarter of the time. One junk batch held the only worker for 820 ms, so every acknowledgement was late and every window shrank.
A heavy origin's batch of more than two tasks is now checked in parts, each of which takes its turn in the fair queue. One simulated run each:

| | Honest entries in the first 10 s, of 49,500 | In 40 s, of 198,000 |
|---|---|---|
| Before | 35,082 | 104,304 |
| A 64th of the rate in an overload, not an eighth | 35,862 | 131,009 |
| The same junk in batches of 1,020, as the bound of this change | 45,554 | 195,154 |
| **In parts** | 45,664 | 195,176 |

The limiter charges the whole batch at its first part, so that an origin's least rate stays one batch in each timeout. Light origins' batches stay whole. This has not run on saturated real machines.

## What remains

[Limits that follow an origin's throughput](origin-throughput.md) later removed the last two points.

- Origins that stay just within their allowance are not limited. By calculation ten of them add about 80,000 entries a second at the peak. No mode does this.
- Nothing limits what a faulty origin sends before its quota is full, or after.
- Under this attack a correct origin far above the median keeps only its allowance and a share of the rate, and its gateways must move.
- With most seats idle, the busy origins together get about 55,000 entries a second, whatever the machines could do.
