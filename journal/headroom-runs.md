# Headroom after a fault, on 31 machines

Each question needs the [standard network test](../docs/performance.md#the-standard-network-test): one machine has neither 31 uplinks nor the 150 cores that the load takes.
These runs sampled each thread, link and flow limit every 2 s. Each figure is one run. **The hosts differ as much as the code does,** so compare only rows of one set of machines.

| Set | Code | Hosts, and the cores that they withheld on average |
|---|---|---|
| A | `636b0a0b`, before the changes | AVX-512; 0.2 |
| B | `90725dec` | AVX-512; 0.5 to 0.7 |
| C | `033ee889`, and 0.4.0 | AVX2 only; 0.4 to 0.5 |
| D | `01a54945`, `99efa5cf` and 0.4.0 | AVX-512; 0.6 to 1.4 |

These entries have what each change gained by itself, mostly in models and small copies, and name the changes that were not timed apart:
[backlog order](backlog-order.md), [limits of a drain](drain-limits.md), [slow disks](slow-disks.md), [recovery](recovery-pipeline.md), [receipts](receipts-after-a-fork.md), [feeds](feed-catch-up.md), [signatures](one-line-table-entries.md) and [packets](packets-in-a-drain.md).

## What limits a drain?

`growth-slow-quorum`, with a drain of at most 12 s at the end. The targets are 500,000 a second, a longest wait of 20 s, and a p99 of 1 s from 20 s after the slowness.
The limit by the processors is 550,000 a second. The test network's tunnel is one thread on each machine, and saturates near 55,000 packets a second each way.

| | A, before | D, 0.4.0 | D, `01a54945` | D, `99efa5cf` |
|---|---|---|---|---|
| Thousands saved a second: while slow; the next 20 s; the 20 s after | 208; 395; 388 | 180; 341; 326 | 215; 374; 379 | 250; 395; 303 |
| p99 in those periods, s | 28.0; 22.4; 7.9 | 38.5; 47.7; 41.4 | 17.3; 15.6; 7.4 | 10.1; 8.6; 1.4 |
| Longest wait, s | 45.6 | 71.1 | 27.0 | 16.9 |
| A transfer: p50; p99; the slowest 1% before admission, s | 3.6; 25.4; 26.9 | 8.6; 40.4 | 3.6; 16.1; 15.5 | 1.1; 9.6; 7.9 |
| The median block is committed at half; 90%; the last replica, s | 0.59; 0.69; 1.5 | | 0.64; 10.0; 16.2 | 0.51; 2.9; 9.9 |
| Leaders while slow | 9 | 10 | 2 | 5 |
| 3 to 23 s after the slowness, of 8 cores: busy; idle; withheld | 6.1; 1.6; 0.2 | 5.7; 1.5; 0.7 | 4.7; 2.3; 0.9 | 4.9; 2.5; 0.5 |
| The tunnel's thread; the disk, % busy | 94; 12 | 88; 12 | 79; 11 | 83; 11 |
| Mbit/s sent: mean; median | 577; 583 | 483; 516 | 402; 505 | 418; 515 |

The run of 0.4.0 ended before its backlog did, so it failed four checks, with 221 transfers pending and one replica behind. The other three passed.
In B, two load shards started too late, which voids the run. In C the processors were full: it drained 320,000 to 370,000 a second, waited up to 38.4 s, and failed because one replica, with 3.9 cores withheld, ended behind.

**Wrong guess:** the machines mostly wait for each other. Before the changes, the tunnels were full. Refusals, repeats and gateways on other replicas added 40% to the bytes of a transfer.

**What stands in the way.** In the last run the drain reached 424,000 to 450,000 a second. Six replicas were then 116 to 506 blocks behind, and they were the last to commit. Four had been slow, and the hosts of the other two withheld 1.3 and 3.5 cores.
The other 25 sent for all 31 banks, with tunnels at about 85%. [500,000 a second](packets-in-a-drain.md) needs about all 31 origins.
More replicas lag than before the changes: six against two at that time of the run, on these machines. The likely cause is that the quorum now leaves them further behind. That was not examined.

## How long does a restart of all take?

`growth-restart-all`. The target is a longest wait of the stall and 3 s. A and B played only the restart. All passed.

| | A | B | D |
|---|---|---|---|
| Stall; longest wait, s | 8.8; 16.2 | 9.4; 20.4 | 8.8; 17.1 |
| Thousands saved a second, in the first three periods of 4 s | 116, 325, 327 | 65, 300, 458 | 72, 221, 424 |

**No gain is shown.** The cold JVMs save less than the load for about 8 s after the stall, while the compiler takes 1.5 cores. So the backlog still grows, and even a perfect order would miss the target.

## Do slow disks stall the votes?

| 12 disks at 15 MiB/s for 35 s | Saved a second | Longest stall, s | Longest wait, s | Leaders |
|---|---|---|---|---|
| A | 87,842 | 3.8 | 26.5 | 19 |
| B | 193,073 | 0.3 | 5.5 | 1 |

The target is met. The full rate lasts for about 26 s, [until the index's tables are overdue](slow-disks.md). The run was not repeated on the final code.

## How long do forks take?

In seconds from the heal. The load of `peak-fork-long` ended 140 s after it.

| | Writes | Backlog | Receipts | Feeds that were never current under load | Checks |
|---|---|---|---|---|---|
| `growth-fork`: target | 15 | 30 | | All by 45 s | |
| A | 13.5 | 26.3 | 39.3 | 1 | Feeds failed |
| B | 14.5 | 66.8 | 58.2 | 5 | Feeds failed |
| C, 0.4.0 | 16.8 | 42.7 | 54.3 | 7 | Feeds failed |
| C | 13.8 | 39.6 | 50.1 | 7 | Feeds failed |
| D | 12.7 | 32.5 | 44.2 | 5; seven were current by 45 s | Feeds failed |
| `peak-fork-long`: target | 30 | 60 | 90 | All by 90 s | |
| D | 27.1 | 34.7 | 102.5 | 0; the last was current after 140.7 s | Passed |

In both runs of C, the start of the feeds and lookups caused a second backlog: 63,000 a second with 0.4.0, and 185,000 with the new code. In D the rate stayed at 290,000 or more.
**No later run of `growth-fork` beat A's backlog, receipts or feeds.** A had the quietest hosts, and the final code did not run on such.

| D: half; 90%; the last of 17 replicas, s | `growth-fork` | Cores busy; idle; Mbit/s | `peak-fork-long` | Cores busy; idle; Mbit/s |
|---|---|---|---|---|
| Epoch record adopted, after the fetch | 7.0; 7.1; 7.1 | 4.7; 2.2; 320 | 16.0; 16.0; 16.1 | 5.5; 1.7; 351 |
| Winner committed | 7.6; 11.0; 18.3 | | 18.2; 29.1; 45.5 | |
| Replay committed | 12.6; 15.7; 24.4 | 4.7; 2.2; 73 | 27.1; 37.6; 45.5 | 4.0; 3.5; 78 |
| The backlog | | 4.7; 2.0; 302 | | |
| Feeds and receipts | | 4.8; 2.3; 271 | | 6.1; 1.4; 270 |

The limit for the writes of `growth-fork` is [8.9 s](recovery-pipeline.md). Disks were busy for 6% to 24% of the time.

**What stands in the way.** The backlog of `growth-fork` drained at 400,000 to 730,000 a second, while hosts withheld 1.3 cores and two replicas were behind. In C, the leader's core thread was the limit.
Feeds and lookups yield to the backlog, and then share the processors. After the long fork they took 2.3 cores of a replica, its collector 0.6 and the load 1.5, for about 50 s. Each feed [rebuilds the results trees](feed-catch-up.md#what-is-left) in its own pass.

## Does every bank's p99 stay within 1 s?

It did in two of [six runs](../docs/performance.md#throughput), with 0.6 and 0.8 cores withheld. In the other four, one to six banks missed it, and the worst one's host withheld 1.0 to 2.9 cores.
In the first run, the slowest 1% took 309 ms to be admitted, 97 to be executed at their replica and 247 to get their receipts, against medians of 50, 10 and 10. A bank's gateways run on its replica's machine, so leaving the replica does not free them.

## Alternating runs on one machine

`scripts/benchmark` on 32 quiet cores, with the emulated `reference` network, 1,000 gateways and heaps of 3 GB. The releases ran in turn, and all runs passed.

The copy of `growth-slow-quorum` has seven replicas with three workers each, at 70,000 a second. Three run for 20% of the time, for 20 s.

| Three runs | 0.4.0 | `0c95b8bb` |
|---|---|---|
| Longest wait, s | 13.5, 15.2, 14.0 | 8.6, 8.1, 6.4 |
| p99, s | 9.6, 9.7, 8.7 | 6.2, 5.7, 4.0 |
| µs for a transfer | 19.5, 19.5, 18.8 | 19.0, 17.8, 17.3 |

The copy of `ten-liars-peak` has 13 replicas, of which four are faulty, at 15,000 a second, with 12 s for each mode. A phase can include the start of the next.

| Six runs: the range of the honest banks' p99; the longest wait, ms | 0.4.0 | `32fe031d` |
|---|---|---|
| `withhold-batches` | 500 to 2,212; 2,392 | 498 to 578; 705 |
| `no-votes` | 639 to 684; 881 | 647 to 684; 889 |
| `junk-batches` | 444 to 485; 606 | **498 to 522; 688** |
| `costly-entries` | 514 to 2,343; 2,572 | 522 to 1,868; 2,179 |
| `starve-commits` | 1,925 to 2,245; 2,408 | 1,745 to 1,876; 2,392 |
| `censor` | 1,098 to 2,327; 2,523 | 2,195 to 2,687; **2,933** |
| `slow-leader` | 1,974 to 2,228; 2,392 | 1,974 to 2,540; **2,703** |

`junk-batches` is about 50 ms worse in every run, and the last two modes may be worse. The cause is not traced, and the scenario has not run on 31 machines with these changes.

### A search for that cause

**It was not found.** The simulator ran 0.4.0 and `b0685e70` with 13 replicas on the reference delays, of which four were faulty, and up to 10,000 entries a second. It has the consensus code, but no gateway, real disk or cost of a message.

| Mode | Runs of each | 0.4.0, ms | `b0685e70` differs by at most, ms |
|---|---|---|---|
| `junk-batches`: p99, under five leaders | 5 | 440 to 490 | 0 |
| `censor`: longest wait | 12 | 2,220 to 2,410 | 10 |
| `slow-leader`: longest wait | 8 | 2,180 to 2,300 | 10 |

- The leader's region alone moves that p99 by the 50 ms in question. The chain id fixes the order of leaders and depends on the testbed's ports, so the runs above had different leaders, and their ranges are not a comparison under one leader.
- A distant leader now stays during an overload, which could have made that worse in every run. With pauses of 80 ms at random seats, the simulated one still passed the lead on as in 0.4.0, in five modes.
- Only real machines could have triggered [the extension of the deadline](bugs/slow-reports-extended-a-faulty-leader.md), which is now removed. Whether it caused the longer waits is unknown.
- The new testbed also samples the metrics of all replicas at the same instant, every 2 s. Its effect was not measured.

Two pairs of runs with four real replicas showed nothing, because the host withheld a third of its cores: `junk-batches` had a p99 of 1.0 and 1.8 s with both releases. The next comparison needs quiet cores and one base port.
