# Figures of versions 0.2.0 and 0.3.0

These were measured before payment ids and before the work on throughput. [Performance](../docs/performance.md) has the current figures.

Every figure comes from `zinnia-testbed`, which checks every promise after each run. The load is open-loop, with one signature for each transfer. Latency runs from
the scheduled send time to a verified receipt. Every replica verifies every signature, executes, and syncs to disk.

## The standard network test

| Part | Setting |
|---|---|
| Machines | 31 virtual machines with 6 cores and 24 GiB on shared hosts, in five sites. Each runs one replica and its bank's gateways. |
| Network | 1,500-byte packets. The network itself applies the round trips (20 to 300 ms, ±5%) and the losses of a [profile](../docs/testbed.md#scenarios): `reference` loses up to 0.5%, and `heavy-loss` 0.5% to 3% between sites. |
| Kernel | As on stock Debian: CUBIC, and `net.core.rmem_max` and `wmem_max` of 212,992. |
| Software | Default `node.toml` and the launcher's JVM options, without a start-up cache. |
| Load | 60,000 transfers a second from 4,000 gateways, over 10 million accounts with Zipf 1. The rate rises during a warm-up of 30 s. Gateways keep no journal, and those of one bank share a cache of verified certificates. |

To repeat a run, set `"wan": "none"` in the scenario and follow [Several machines](../docs/testbed.md#several-machines), with one load shard on each machine.

Packets cross user-space tunnels that use the measured machines' cores. Hosts differ in speed by up to a factor of two, which decides the tail. Each figure names its commit.

### Peak

The load of `scenarios/peak.json`. The first two columns have the median of three runs of 60 s with different seeds, and the worst in parentheses. The last two are single, shorter runs of newer code.

| Figure | `reference`, `252f068b` | `heavy-loss`, `252f068b` | `reference`, `71915191`, 19 s | `heavy-loss`, `79351e92`, 15 s | Target |
|---|---|---|---|---|---|
| Saved a second | 60,011 (59,957) | 60,015 (59,957) | 60,010 | 59,999 | 59,400 |
| p50 to saved, ms | 399 (405) | 379 (415) | 371 | 416 | |
| p99 to saved, ms | 514 (515) | 544 (**564**) | 485 | 518 | 550 |
| The worst bank's p99, ms | 579 (601) | 793 (**1,491**) | 522 | **1,401** | 800 |
| p99 to final, ms | 744 (748) | 798 (**804**) | 713 | 782 | 800 |
| CPU for each transfer and replica, µs | 22.0 (22.8) | 23.7 (23.9) | | | |

Every run passed every check. The cause of the worst bank's figure is not known. Bold figures miss their target. A replica uses about 1.4 cores, is about 3.5 GB resident, sends about 100 Mbit/s, and writes about 8 MB/s. A model of the same packets without execution, disk or cryptography has a p99 of 442 ms on `heavy-loss`.

### A fork

`scenarios/peak-fork.json`: 14 replicas fork the log for 60 s, and flood the others after the heal. Seconds count from the heal. Each column is one run, which saved every transfer and passed every check.

| Figure | `reference`, commit `71915191` | Target | `heavy-loss`, commit `73b66ad7` | Target |
|---|---|---|---|---|
| Writes refused after, s | 0.2 | 2 | 0.2 | 2 |
| Writes resumed after, s | **4.8** | 4 | 4.8 | 6 |
| Backlog cleared after, s | **10.4** | 10 | 9.4 | 15 |
| The longest wait of a transfer, s | 9.3 | 10 | 8.6 | |
| Every displaced receipt replaced after, s | 17.5 | 30 | 18.3 | |
| All 31 banks' feeds current after, s | **30.9** | 30 | 33.1 | |
| Receipts final again, s after the recovery | 0.3 | 2 | 0.3 | 2 |
| Delayed finality reported by every replica; every gateway, s after the first conflicting receipt | 1.7; 2.1 | 3 | | |

The first run kept 839,685 displaced transfers, replayed 908,992, and reverted 92,777 with proof. Two runs of slightly earlier builds on `reference` resumed after 4.1 and 4.8 s, and cleared
the backlog after 14.8 and 11.2 s. In the second, the signatures were backfilled after 60 s.

A fork of ten minutes has not been run on these machines. Seven replicas without added delay, after a fork with three quarters as many entries, committed their replay after **27.7** s; the target for ten minutes is 20 s.

Processors limit the recovery: the machines are 80 to 90% busy while they fetch and execute the other branch. The last feeds are those of a site where one replica survives and serves six banks.
The journal has [the timeline](recovery-cpu.md) and [the backlog's bound and causes](gateway-placement.md).

### Faults and uneven load

One run each, on `reference` unless stated.

| Case | Saved a second | p50 / p99, ms | Longest stall, s | Also |
|---|---|---|---|---|
| Six replicas killed (`252f068b`) | 59,918 | 443 / 680 | 0.3 | p99 to final 1,098 ms |
| The leader killed, and a later one paused for 30 s (`58db874`) | 59,966 | 371 / 566 | 0.9 | The killed replica voted 10.0 s after its start. |
| One bank sends a third of the load over 300 Mbit/s (`heavy-loss`, `79351e92`) | 59,934 | 446 / 670 | 0.2 | The worst bank's p99 was 743 ms. This is before the limit for heavy origins. |
| One replica paused for 30 s; the 13 s after that (`heavy-loss`, `79351e92`) | 59,947; 59,983 | 434 / 545; 430 / 582 | 0.2 | It had caught up 5.7 s after the pause. |
| UDP blocked for one bank, from 10 s after (`heavy-loss`, `79351e92`) | 59,885 | 426 / 655 | 0.2 | The worst bank's p99 was 836 ms, and 1,696 ms in the first 10 s. |
| The losses of `heavy-loss` in bursts of 10 ms, emulated (`79351e92`) | 59,978 | 463 / 620 | 0.2 | The target is a p99 of 900 ms. |
| The leader's disk stops; the leader pauses (`heavy-loss`, `a79b2811`) | 60,574; 59,944 | 421 / 1,122; 448 / 1,064 | 0.7; 0.8 | Over 7 and 8 s, with 4 cores. |
| Every sync takes 280 ms (just before `854d8c10`) | 41,562 | 2,179 / 4,259 | 1.1 | Over the first 9 s. The leader stayed. |
| Ten replicas stopped and started, one every 3 s (`heavy-loss`, `854d8c10`) | 59,809 | 532 / **1,105** | 0.6 | The target is 1 s. A start takes up to 15 s, so five were down at once. Two were leaders. |
| The same, killed | 59,829 | 618 / 921 | 0.3 | None was the leader. |
| Ten replicas killed, from 10 s after (`heavy-loss`, `79351e92`) | 60,105 | 774 / **1,012** | 0.3 | The target is 1 s. Every commit then needs every remaining replica. The first 10 s had 1,434 ms. |

Behind a bottleneck of 100 Mbit/s, a catch-up alone gets 93. A competing CUBIC flow keeps **85**, against 89 beside the first version, because bulk data keeps a tenth of its window.

### Restarts

One run of `97cf7c74` at the peak on `reference`, without the start-up cache. A start has since become about 7% shorter, and the cache takes off another 17%; [the journal](start-up.md) has both.

| Event | Result | Target |
|---|---|---|
| All replicas killed, and started 1 s later | Writes stopped for 11.5 s. The median process listened after 7.0 s. | 6 s beyond the restart |
| One replica restarted | It voted after **16 s**. | 5 s |
| One replica without data and signer state | It signed after **20.2 s**. | 20 s |

### Ten faulty replicas

The p99 in ms of the honest banks, and after it that of the faulty banks' own gateways, whose target is 3 s. Each column is one run shortly before `854d8c10`, with 4 to 13 s for each mode.

| Mode | Placed as in `ten-liars-peak.json`, `reference` | The best connected, `heavy-loss` | Target |
|---|---|---|---|
| None, all banks | 501; final 733 | 516; final 745 | 550; 800 |
| `withhold-batches` | 589; **3,112** | 671; **12,713** | 1,500 |
| `no-votes` | 811; 950 | 733; **6,258**, left from the mode before | 1,500 |
| `junk-batches` | 1,425; 1,957 | 1,204; 1,761 | 1,500 |
| `costly-entries` | 1,089; 909 | 856; 1,073 | 1,500 |
| `starve-commits`, as leader | 1,728; 1,671 | 1,875; 1,261 | 2,500 |
| `censor`, as leader | **2,506**; 2,899 | **2,686**; 2,621 | 2,500 |
| `slow-leader`, as leader | 2,146; 2,162 | 2,277; 2,244 | 2,500 |

The runs saved 59,671 and 59,899 a second, stalled for at most 2.0 s and passed every check. The highest resident size under attack was 5.5 GB.

One later run has the rate limit for heavy origins. It used the best-connected replicas on `reference`, with 10 to 12 s for each mode.

| Mode | Honest banks | The faulty banks' gateways |
|---|---|---|
| `unequal-junk` | 717 | **4,456** |
| `forged-junk` | 782 | **4,882** |
| `withheld-junk` | 696 | 2,982 |
| `censor`, as leader | 2,474 | 2,441 |

It saved 59,892 a second. **It failed one check:** 326 transfers of the faulty banks' gateways had no receipt 8 s after the load ended, while the attack went on. The slowest receipt took 11.8 s.
No mode removed an honest leader. The journal has [the limit](heavy-origins.md), and [where the time goes without faults](leader-measurements.md).

## One machine

All 31 replicas and the load fit one 32-core machine, but **its cold JVMs fall behind during the warm-up at the peak**: their compilers take a third of the machine for the first half minute. That backlog, and a machine with no spare processor, set the latency.

`scripts/benchmark scenarios/peak.json` with the emulated `reference` network, on 32 AMD EPYC cores with AVX-512. The load lasts 60 s (`duration_s=60`). Each row is one run, which passed every check.

| Offered a second | Saved a second | p50 / p99, ms | CPU for each transfer and replica, µs |
|---|---|---|---|
| 60,000 | **59,679** | **1,922 / 7,356** | **15.1** |
| 60,000 | **48,752** | **13,058 / 23,020** | **18.4** |
| 60,000, on a contended host | **32,258** | **45,285 / 70,517** | **24.8** |

In three runs of `scripts/benchmark scenarios/peak-fork.json rate=15000 duration_s=100 warmup_s=15`, writes resumed 5.2 to 6.4 s after the heal, and the backlog was cleared after 8.4 to 10.4 s. Alternating runs of 0.2.0 had 5.6 to 7.0 s and 9.0 to 11.8 s.
Three runs of the unchanged scenario passed every check. Writes resumed after **9.3 to 12.0** s, and the backlog was cleared after **111 to 144** s, because the machine saves only 33,000 to 37,000 transfers a second after the heal.

Three runs of 40 s offered 10,000 a second while the ten best-connected replicas sent `unequal-junk`, `forged-junk` and `withheld-junk` for 12 s each. **Each failed one check:** 11 to 38 of 520,411 transfers had no receipt 8 s after the load, while the attack went on. The slowest receipt took 15 to 18 s. These gateways did not yet rank sites by their faults.

The targets at the peak are a p99 of 600 ms and 9 µs. The first version held the peak at a p99 of about 600 ms, so this is a regression. Without AVX-512 a signature costs about twice as much,
and neither version held the peak on such a machine. [The journal](one-machine.md) has the profile and further runs.

## The figures of 0.4.0 that 0.5.0 replaced

They are of `4a26ea51`. The first three rows are `growth`, and the others `growth-concentrated`.

| Scenario | Saved a second | p50 / p99 / worst bank's p99, ms | p99 to final | µs for a transfer | Mean group | Withheld |
|---|---|---|---|---|---|---|
| Three runs of 60 s | 300,031 | 597 / **1,157** / **1,993** | **1,464** | **9.5** | 1 | 1.0; 3.5 |
| | 299,246 | 560 / **902** / **1,416** | **1,260** | **9.5** | 1 | 0.8; 4.2 |
| | 300,027 | 591 / **1,047** / **1,650** | **1,378** | **9.9** | 1 | 0.7; 2.8 |
| Three runs of 40 s | 299,838 | 438 / 677 / **1,437** | 960 | 5.6 | 6.2 | 1.0; 3.5 |
| | 300,085 | 434 / 746 / **1,608** | 1,010 | 5.6 | 6.3 | 0.8; 4.2 |
| | 300,699 | 468 / 777 / **1,105** | 1,062 | 5.7 | 6.3 | 1.2; 3.8 |

| Fork, with the targets of that time | Writes resume | Backlog cleared | Receipts replaced | All feeds current |
|---|---|---|---|---|
| 300,000 a second | **18.1** (15) | 44.6 (60) | 55 | **21 of 31 within 73** |
| Ten minutes at 60,000 a second | **37.7** (30) | **87** (60) | 196 | **15 of 31 within 124** (120) |

Both forks failed the check of the feeds.
