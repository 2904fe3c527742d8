# Figures of the first version

These runs used TCP between replicas, views of up to 5 minutes, and finality by checkpoints. [Performance](../docs/performance.md) has the current figures.

Every figure comes from `zinnia-testbed`, which checks every promise after each run. Load is open-loop with one signature for each
transfer, and latency runs from the scheduled send time to a verified receipt. Every replica verifies every signature, executes, and
syncs to disk. Gateways in one process share a cache of verified certificates and keep no client journal. The rate rises during the warm-up.

## The whole consortium on one machine

31 replicas, 4,000 gateways, 10 million accounts and the emulated reference WAN on one virtual machine with 32 AMD EPYC cores (AVX-512) and
125 GiB, at commit `3cc4fa1`. Every run passed every check and saved every transfer.

### Peak, failures and a fork

`bin/zinnia-testbed run scenarios/NAME.json --output-dir D`, three times with the seeds 1 to 3. `peak-ten-down` was shortened to 60, 45 and 45 s, and includes the moment of the failure.

| Scenario | Figure | Median | Worst | Target | |
|---|---|---|---|---|---|
| `peak` | Saved a second | 60,040 | 60,014 | 59,400 | met |
| | p50, ms | 442 | 564 | 420 | **missed** |
| | p99, ms | 617 | 2,654 | 600 | **missed** |
| | Worst bank's p99, ms | 728 | 4,993 | | |
| | CPU for each transfer and replica, µs | 11.7 | 12.7 | 12 | met |
| | Resident size of a replica, GB | 1.54 | 1.58 | 2 | met |
| | Evidence, GB an hour | 0.10 | 0.10 | 0.5 | met |
| `peak-leader-crash` | Longest stall, s | 0.71 | 0.75 | 1.5 | met |
| | p99, ms | 787 | 961 | | |
| `peak-ten-down` | Saved a second | 59,697 | 59,052 | | |
| | p50, ms | 739 | 756 | | |
| | p99, ms | 1,250 | 1,693 | 1,500 | met |
| `peak-fork` | Writes refused after, s | 0.4 | 0.5 | 2 | met |
| | Writes resumed after, s | 11.7 | 14.6 | 15 | met |
| | Backlog cleared after, s | 34.9 | 48.2 | 60 | met |

After each fork the rate was back at 60,000. In the second run, 857,906 displaced transfers were kept, 896,857 replayed and 90,546 reverted with proof.

**The machine's speed varies, and it decides the tail.** The first run of each scenario fell in a period with about 10% more CPU time for each transfer; the other two
`peak` runs had 429 / 607 and 442 / 617 ms. A slow period leaves a backlog from the warm-up, while the compiler still runs, which takes 10 s to clear. Builds or tests at idle priority
overlapped the first `peak` run, the last two leader crashes, the last fork, the last two runs of `peak-ten-down` and of the bursts, and the second of the other traffic.

**The bottleneck is CPU.** The replicas use 21 to 24 cores and the load generator 4.5, so threads wait for a processor; at 20,000 a second both latency targets are met.
[The roofline](roofline.md) shows where the time goes. A `peak` run meets only a few leaders, because [a fast leader keeps its view](view-duration.md) for 5 minutes.
For comparison, BFT-SMaRt was measured at 3,763 signed transfers a second and 174 µs for each, without disk or execution, on 24 cores of the same kind of machine with the same delays.

### Latency against rate

**Single runs** of `scripts/benchmark scenarios/peak.json duration_s=30 rate=RATE`. The target of 100,000 with p99 under 1 s is **missed**.
The highest rate that holds is 70,000, where two more runs had a p99 of 615 and 825 ms. Two more at 80,000 had 4,575 and 3,242 ms.

| Rate | Saved a second | p50, ms | p99, ms | Worst bank's p99, ms | CPU, µs |
|---|---|---|---|---|---|
| 2 (idle; target 600 ms: met) | 2 | 362 | 443 | 443 |  |
| 20,000 | 19,982 | 400 | 502 | 583 | 24.4 |
| 70,000 | 70,192 | 500 | 724 | 813 | 10.8 |
| 80,000 | 80,448 | 563 | 912 | 1,250 | 9.9 |
| 90,000 | 93,855 | 1,708 | 7,127 | 11,608 | 9.1 |
| 100,000 | 97,118 | 2,087 | 9,445 | 12,313 | 8.7 |

### Other traffic

`scripts/benchmark scenarios/peak.json duration_s=30 KEY=VALUE`: the median of three runs, and the worst in parentheses. The target is `peak`'s within 20%: 504 ms, 720 ms and 14.4 µs.

| Traffic | Saved a second | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|
| `hot_bank_share=0.333` | 60,152 (60,105) | 483 (615) | 701 (3,934) | 12.0 (12.8) |
| `hot_account_share=0.5` | 60,821 (60,001) | 448 (541) | 819 (883) | 11.7 (12.4) |
| `'burst={"period_s":5,"duration_s":1}'` | 60,031 (60,019) | 2,059 (2,304) | 3,211 (4,180) | 9.8 (11.2) |

A dominant bank meets it. A dominant account **misses** it at p99, with runs of 883, 590 and 819 ms. Bursts **miss** the latency targets: they offer 300,000 a second, three times this machine's limit, and the queue takes 2 to 3 s to clear.

### Against earlier commits

Alternating runs, three of each commit, on another virtual machine with 32 AMD EPYC cores **without AVX-512**. Every run passed every check.

| `steady.json`, 5,000 a second for 30 s | `baseline`, runs 1 / 2 / 3 | `3cc4fa1`, runs 1 / 2 / 3 | Ratio of medians |
|---|---|---|---|
| p50, ms | 19,530 / 3,443 / 2,281 | 445 / 412 / 390 | 0.12 |
| p99, ms | 41,779 / 17,187 / 11,387 | 639 / 572 / 477 | 0.03 |
| CPU for each transfer and replica, µs | 218 / 127 / 138 | 71 / 108 / 59 | 0.51 |
| Highest resident size, MB | 1,063 / 729 / 753 | 1,066 / 1,068 / 1,068 | 1.42 |

The latency ratios overstate the gain. The baseline's testbed sends the full rate from the first second, so it was still clearing a backlog, at 4,156 to 7,234 a second,
which is about its limit. The host delayed the virtual CPUs heavily in the baseline's first run and the later commit's first two.

| `peak.json`, 35,000 a second for 60 s | `17547b0`, with the fixed-key verifier | `3cc4fa1` | Ratio of medians |
|---|---|---|---|
| p50, ms | 542 / 515 / 512 | 413 / 436 / 409 | 0.80 |
| p99, ms | 1,011 / 951 / 865 | 557 / 551 / 549 | 0.58 |
| CPU for each transfer and replica, µs | 22.4 / 22.7 / 22.3 | 19.7 / 19.6 / 18.9 | 0.88 |

## On a network

These runs used separate virtual machines, real TCP, and delay and loss applied by the network. The
commands are those of [Testbed](../docs/testbed.md) for several machines. `zinnia-testbed check` checked every
promise of every run from the merged records, and all passed unless stated. [The journal](wide-area-bottlenecks.md) has the earlier runs.

### Method and hardware

- **Code.** Commit 3cc4fa1 with default settings, unless stated. Replicas ran Parallel GC with a pre-touched heap of 4 GiB (6 GiB under [Headroom](#headroom)), half of it young.
- **Load.** Open loop, one signature for each transfer, 4,000 gateways with a TLS connection each, 10 million accounts, Zipf 1, after a warm-up of 30 s.
  Latency runs from the scheduled send time to a verified receipt. Each gateway is in its bank's site.
- **Machines.** Linux virtual machines on shared AMD EPYC hosts with AVX-512, 4 GiB for each core, Java 25.
  Hosts differ in speed by up to a factor of 2, and the hypervisor took up to 2.3 of a machine's 8 cores over a run.
- **Network.** Five sites with the round trips of the `reference` profile (20 to 300 ms, ±5%). Each pair of sites loses the larger of the
  profile's two rates (0 to 0.5%) in both directions. Replicas on one machine have no delay between them.
- **What the test network cost.** Packets cross user-space tunnels that run on the measured machines: 1.1 to 1.4 cores of a machine with three replicas at 60,000 a second.
  They add about 10 ms to a one-way delay. Except under [Loss](#loss), the MTU was 60,000 bytes, so a batch is one packet and meets fewer losses than on the Internet.
- **A run meets one or two leaders**, because a fast leader keeps its view for 5 minutes. A change of leader pauses proposals for 0.2 to 0.6 s.

### Regions

31 replicas on ten 8-core machines (`worker_threads = 3`), and the gateways on 93 one-core machines, at 60,000 a second.
Three peak runs of 60 s, each with another order of leaders. The target is a p99 of 750 ms: **met by the median, missed by one run**.

| Leader | Saved a second | p50 | p99 | Worst bank's p99 | Maximum | Cores for each replica |
|---|---|---|---|---|---|---|
| US west | 59,961 | 439 ms | 541 ms | 589 ms | 807 ms | 0.87 |
| Europe | 59,993 | 452 ms | **582 ms** | 670 ms | 820 ms | 0.91 |
| Asia for 32 s, then US east | 60,128 | 481 ms | 936 ms | 1,166 ms | 1,516 ms | 0.89 |

In the last run a distant replica judged itself fast from the first three views and [extended its view](view-duration.md), and the hypervisor took
2.3 cores of the machine with four replicas. After the change of leader, each second's p99 was 543 to 675 ms.

The faults ran once each. A power loss kills the processes and drops unsynced writes. Both power losses were in one run, which saved all 7,680,705 transfers and lost no receipt.

| Fault at peak | Result | Target |
|---|---|---|
| Power loss of a machine with 3 replicas, restart 6 s later | p99 was 2.0 s for 2 s, then about 700 ms until the replicas accepted writes, 14 s after their restart. | Nothing saved is lost: met |
| Power loss of all ten machines, restart 2 s later | Longest stall 15.7 s. Eight machines accepted writes 10 to 13 s after the restart, the last after 19 s. p99 was below 1 s again 40 s after the loss. | Nothing saved is lost: met |
| Fork by 14 for 60 s, then a flood | Writes refused after 0.6 s, `recovery_s` **15.2**, backlog cleared after 32.4 s. Exactly the 14 were excluded. 838,758 displaced receipts kept, 919,084 replayed, 85,551 reverted with proof. | 30 s: met |

### Loss

One 6-core machine for each replica, an MTU of 1,500 bytes, CUBIC as the hosts' default, and 1% to 3% loss in each direction between sites
(more on the longer paths). **These runs are of the older commit 0da9b1d**, which had only TCP, and were not repeated. They used `batch_interval_ms = 10` and `block_interval_ms = 25`. No run accused anyone.

| `congestion_control` | Offered load | Saved a second | p50 | p99 |
|---|---|---|---|---|
| `""` (CUBIC) | 60,000 | **269** | - | - |
| `bbr` (the default) | 60,000 | 57,181 | 816 ms | 6,287 ms |
| `bbr` | 30,000, a third from one bank | 30,018 | 690 ms | 1,407 ms |
| `bbr` | 60,000, a third from one bank | 59,390 | 1,083 ms | 11,911 ms |

- With `bbr` the links carry their share, but the tail is long: single replicas fall seconds behind and fetch blocks. The second row saved every transfer; a stall of about
  3 s at the end of the load moved some receipts out of the measured time.
- The last row is limited by the test network. That bank's replica must send 72 MB/s, and its tunnel carried 45 to 53 MB/s. Its gateways timed out and moved to other replicas.
  The checker also reported 2 of 2,700,281 transfers without a receipt: both are in the log, and their receipts arrived as the 8 s drain ended.

### Headroom

One 8-core machine for each replica (7 workers, `batch_interval_ms = 20`, `block_interval_ms = 20`), and one 3-core machine for each bank's gateways. Each row is one run of 25 s.

| Offered | Saved a second | p50 | p99 | Worst bank's p99 | Cores for each replica | CPU for each transfer |
|---|---|---|---|---|---|---|
| 400,000 | 400,053 | 466 ms | 680 ms | 805 ms | 3.1 | 7.8 µs |
| 450,000 | **449,061** | 506 ms | **758 ms** | 941 ms | 3.4 | 7.5 µs |
| 500,000 | 499,518 | 688 ms | 7,320 ms | 13,132 ms | 3.6 | 7.2 µs |

**The target of 300,000 with p99 under 1 s is met; the aim of 500,000 is missed.** The last run **failed** `every_transfer_is_saved`: 10,586 of 21.5 million transfers,
all of two banks, had no receipt when its drain of 4 s ended. The other runs had a drain of 8 s.

**The limit is the slowest replica.** At 500,000 a second two of the 31 fell seconds behind and fetched up to 1.9 GB of blocks, so their gateways waited. A replica that does not
vote also keeps views at 5 s, and the changes of leader took the other banks' p99 to 1.1 to 1.5 s. No machine was full: the busiest used 5.5 of 8 cores, about 1 of them for
the tunnel. The consensus thread took 0.4 to 0.9 cores, so it is the nearest limit on a slow host. The hypervisor took 1.5 cores of one of the two replicas; why the other fell behind is not known.

#### 100 replicas

Two or three replicas on each of 41 8-core machines, gateways on 25 machines, 60,000 a second, and a 25 s fork by 45 followed by a flood. One run, which saved all 6,180,265 transfers.

| Figure | Value |
|---|---|
| The 14 s before the fork | p50 426 ms, p99 617 ms |
| Writes refused, `recovery_s`, backlog cleared | 0.4 s, **10.7 s**, 23.4 s |
| Excluded | Exactly the 45 |
| Displaced receipts | 406,195 kept, 311,178 replayed, 30,348 reverted with proof |
| CPU for each replica | 1.13 cores |

### 992 machines

One 4-core machine for each replica, and 961 one-core gateway machines: 31 for each bank, the most that keeps every gateway in its bank's site within 1,000 machines.
One run at 60,000 a second: 26 s of peak, a reset of all gateway connections, a 25 s same-view fork by 14, and a flood. It saved all 7,555,674 transfers.

| Phase | Result |
|---|---|
| The first 24 s | p50 404 ms, **p99 536 ms**, maximum 880 ms. The worst bank's p99 was 759 ms. |
| 10,181 connections to the gateway ports reset at once | p99 was 2.1 s for 2 s, and below 1 s again in the next second. |
| Fork | Writes refused after 0.3 s, `recovery_s` **8.0**, backlog cleared after 18.5 s. Exactly the 14 were excluded. 402,264 displaced receipts kept, 319,558 replayed, 40,225 reverted with proof. |
| CPU | 1.05 cores for each replica; 0.15 of a gateway machine's core, tunnel included |

Besides its gateways' streams, each load process connects to other banks' replicas to present receipts and read balances, which is why there are more connections than gateways.

## With a long history

### Method and hardware

Unless stated, 31 replicas and 4,000 gateways ran on otherwise idle virtual machines (AMD EPYC, 4 GiB for each core, 24 GB of free disk) with the emulated `reference` network
and the commands for [several machines](../docs/testbed.md#several-machines). Packets between machines cross user-space tunnels, which add about 2 ms and use the machines' cores.
For the history and the empty replica, four 8-core machines held 7 or 8 replicas each, and a fifth sent the load. The replicas of a machine
share the [generated history](../docs/testbed.md#scenarios) by hard links. Those runs passed every check. [The journal](long-history.md) has the earlier and failed runs.

### Restart and lookup with a dedicated machine

4 replicas, 516 gateways, 1 million accounts and 30,000 transfers a second. Replica 0 had an 8-core machine to itself and the JVM's default collector, the other three shared
a 4-core machine, and an 8-core machine sent the load and the lookups. Replica 0 got SIGKILL after 50 s of load and was started 1 s later; `restart_s` counts from that start.
Each size ran twice, and all six runs passed every check.

The first run of a size restarts from its newest snapshot, as little as 150 MB below the tip. In the second, that snapshot was deleted before the kill, so the restart executes
about 650 MB, more than the longest distance between two snapshots. The page cache was not dropped. Lookups start 29 s after the restart, under load: 2,000 to warm up, then 2,000 measured.
`zinnia-testbed lookup` cannot select a replica, so these come from a copy of it that uses only bank 0's gateways.

| History | Restart to voting, newest snapshot | Restart to voting, 650 MB | Lookup p50 / p99, first run | Second run |
|---|---|---|---|---|
| Target | 15 s: met | 15 s: met | p99 20 ms: met | |
| 0.5 GB | 3.9 s | 4.4 s | 5.5 / 13.6 ms | 3.8 / 9.0 ms |
| 5 GB | 3.5 s | 5.4 s | 7.4 / 16.2 ms | **no result** |
| 17 GB | 4.5 s | 4.8 s | 7.3 / 14.4 ms | 6.2 / 12.2 ms |

In the second 5 GB run, the load machine had about 50% CPU steal time, and the run ended before the lookups did.

**Both targets are missed when 7 or 8 replicas share a machine**, as in the next section. Sharing is the probable cause, but it is not isolated: the committee size,
the JVM options and the warm-up of each replica differ too. A dedicated machine in a committee of 31 was not measured.

### Size of the history

`scenarios/history.json`: 1 million accounts, 30,000 transfers a second, a restart, and a fork of 20 s by 14. The restart follows SIGKILL and executes
the log above the newest snapshot, probably about 150 MB. Each size ran twice on the same machines; 17 GB is the most that their disks held.

| History | Restart to voting, s | `recovery_s` | `resync_bytes` / divergent suffixes | Heap after a full collection, median | Peak RSS |
|---|---|---|---|---|---|
| Target | 15: **missed** | within 20%: met | 1.5: met | flat: met | flat: met |
| 0.5 GB | 11.9, **18.6** | 4.1, 4.0 | 0.71, 0.63 | 382 MiB | 1,153 MB |
| 5 GB | **19.3**, **15.3** | 4.7, 4.2 | 0.63, 0.62 | 385 MiB | 1,177 MB |
| 17 GB | **23.6**, **19.4** | 4.7, 4.1 | 0.63, 0.64 | 383 MiB | 1,180 MB |

The restarting replica shares its 8 cores with seven busy ones. In the run of 18.6 s, it took 9.5 s to start and execute its log, 3 s to prepare
the verifier and the servers, and 6 s to catch up. Two runs for each size do not show whether the rise with the size is real.

One more run for each size had no faults. Meanwhile `zinnia-testbed lookup` read 2,000 random old receipts through the gateway API, verified, without emulated delay.

| History | Saved a second | p50 / p99 | CPU for each transfer and replica | Lookup p50 / p99 (target: p99 20 ms) |
|---|---|---|---|---|
| 0.5 GB | 30,024 | 444 / 696 ms | 18.5 µs | 11.6 / **48.9 ms** |
| 5 GB | 30,033 | 506 / 782 ms | 19.5 µs | 13.3 / **44.4 ms** (1,500 lookups, in the next section's run) |
| 17 GB | 30,008 | 471 / 723 ms | 19.0 µs | 14.0 / **48.9 ms** |

**On shared machines, the lookup target is missed at every size.** The cause is not isolated: each replica served only about 130 lookups, so that code was not compiled yet, and
it shares its cores. Seven replicas on one 32-core machine had a p99 of 6 to 23 ms. The highest throughput was not measured on a long history.

**200 GB was not run.** As an extrapolation, memory, throughput and recovery stay as above. The index would take about 6 GB, and lookups depend more on the disk once it exceeds the page cache.

### An empty replica

`scenarios/history-empty-replica.json`: 10 million accounts and 5 GB of history. One replica loses its data and its signer state. Each row is one run.

| Cluster | Transfers a second | Votes after (target 60 s) | Whole history after | p99 before / from the loss to the end of the backfill |
|---|---|---|---|---|
| 31 replicas on four machines | 10,000 | 19.8 s | 65.3 s: 80 MB/s | 582 / **2,501 ms** |
| 7 replicas on one machine | 2,000 | 11.0 s | 36.8 s: 140 MB/s | 568 / 616 ms |

- The rates include the start and the snapshot. The backfill keeps 32 MB outstanding, and a peer serves at most 32 MiB a second. **That is below the disk's speed**, so the target is missed. As an extrapolation, 200 GB takes 25 to 40 minutes.
- With 31 replicas, **p99 misses the target of 20% more.** It was 1,751 ms in the 5 s after the loss, and 3,141 ms in the 5 s after the replica became `ACTIVE`. In each 10 s of the remaining backfill it was 608 to 705 ms.

### A long fork

`scenarios/fork-long.json` on eleven 4-core machines with 2 or 3 replicas each and a heap of 817 MiB for each replica, **one run for each rate**. Two 8-core machines
sent 30,000 transfers a second, and three sent 60,000. The run at 60,000 had a shorter fork and drain than the scenario, and an earlier build. At that rate, three honest replicas fill 21 GB of a machine's disk.

| Figure | Target | `rate` 30,000 | `rate` 60,000 |
|---|---|---|---|
| Fork; drain | | 660 s; 300 s | 600 s; 180 s |
| Checks | all pass | all passed | **`feed_matches_history` failed** |
| Blocks above the fork, displaced / surviving | over 10,000 each | 10,841 / 10,490 | **9,635 / about 9,520** |
| Both suffixes | | 3.0 GB | 5.4 GB |
| `recovery_s` | 120 | 48.0 | 82.6 |
| Decided; reconciled after | | 21 s; 30 s | 33 s; 49 s |
| Peak RSS; highest heap after a full collection | bounded | 1,251 MB; 507 MiB | 1,307 MB; 638 MiB |
| Backlog cleared after | | 132.5 s | 220.5 s |
| Displaced receipts kept / replayed / reverted with proof | | 3,572,056 / 5,705,443 / 911,163 | 6,250,700 / 10,433,834 / 1,869,722 |
| Most fetched by one replica | 1.5 times the suffixes | 2.6 GB | 5.0 GB |
| Transfers saved | all | all 22,147,311 | all 40,677,969 |

A feed delivers 6,000 to 11,000 displaced transfers a second. At 60,000, bank 0's had passed only half of the displaced blocks when the drain ended, and the other
recorded feed had caught up. Whether 300 s is enough at that rate is not known.

A replay also needs about 50 bytes for each transfer that one branch applied and the other rejected, so its memory is not independent of the fork's length.

## Scenario results

34 runs of commit `3cc4fa1`, with 22.2 million transfers, broke no promise and left no transfer pending. Most have 31 replicas, 4,000
gateways and 5,000 transfers a second, on three 8-core virtual machines with an emulated WAN; see
[several machines](../docs/testbed.md#several-machines) for the commands. [The promise check](promise-check.md#the-second-check)
has every run, and what the traffic does not show.

| Scenario | Runs | Result |
|---|---|---|
| `no-blame.json` | 3 | No accusation, and all 31 signing at the end. |
| `ten-liars.json` | 3 | Nothing reverted. Longest stalls of 4.7, 7.1 and 5.2 s; p99 up to 9.9 s. |
| `fork-hidden.json` | 3 | 14 excluded. Writes resumed 1.7 to 2.2 s after the receipt was presented. |
| `fork-accomplices.json` | 3 | The 11 double signers excluded. Recovery in 7.7 to 9.3 s. |
| `fork.json`, `fork-cross-view.json` | 1 each | 14 excluded. Recovery in 5.0 and 7.4 s. |
| `fork-seventeen.json` | 1 | 11 excluded. Recovery in 5.2 s, with no operator. Receipts then stay saved, not final. |
| `fork-twice.json` | 1 | 11 excluded, then 8 more. |
| `fork-flood.json`, `fork-silent.json` | 3 each | Median recovery of 3.69 s with the flood and 3.55 s without: 4% more. The worst runs took 3.86 and 5.43 s. The 14 had two further machines. |
| `fourteen-silent.json` | 1 | `NO_QUORUM` after 1.7 s, with a `next_action` that lists the 14 banks, and no accusation. Writes resumed 1 s after their return. |
| `fork-crashes.json`, `fork-partitions.json`, `fork-lost-signer.json` | 1 each | Kills, wipes, pauses and partitions during a fork and its recovery. Exactly the 14 excluded. |
| `leader-faults.json`, `lying-neighbors.json`, `rejoin-among-liars.json` | 1 each | Nothing reverted, no accusation. Longest stalls of 5.5, 6.3 and 1.5 s. |
| `readmit.json`, `replace-silent.json` | 1 each | 31 signing seats at the end. The readmission ended after the load. |
| `overload.json` | 1 | All 900,646 transfers saved, after 153,984 retryable refusals. |
| `steady.json`, `drill.json` | 1 each | Passed. |

Every one of the 20,767 reverted transfers came with a proof against more than `f` replicas.

## Pauses of a committee change

From the first replica's freeze to the first receipt of the next epoch, with 31 banks, the reference WAN and 2,000 transfers a second.
All 45 replica processes shared one 32-core virtual machine with other work.

| `bin/zinnia-testbed run ...` | Change | Pause |
|---|---|---|
| `scenarios/readmit.json` | 14 excluded banks are readmitted | 1.6 to 1.9 s (3 runs) |
| `scenarios/replace-silent.json` | 14 silent replicas get fresh seats | 4.2 s (1 run) |

Silent replicas have stopped writes before the change, so that outage also includes the time to prepare the machines and collect the signatures.
