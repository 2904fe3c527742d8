# Runs at the sizes and durations that the manual allows

## The questions

One machine cannot answer these, because it holds neither the processes nor the data.

1. Does the brief's load pass through a fork when it comes from over 1,000 gateway processes, which share no connection and no verified certificate?
2. Does a rolling restart of all 31 replicas under that load pause the log or delay a bank?
3. Does a fork of ten minutes with 200 million accounts recover in the memory that the manual advises?
4. Do memory and local disk stay flat for 30 minutes at 300,000 transfers a second?
5. Does every feed become current after a fork at 300,000 a second?
6. Do ten faulty replicas gain nothing over release 0.4.0?
7. How long are the waits after a slow quorum and with slow disks, without the longer deadline for leaders and with the smaller quotas of a full batch pool?

## Method

Runs on 31 machines follow [the standard network test](../docs/performance.md#the-standard-network-test), with a `drain_s` of 15. Each row is one run. *Withheld* is the cores that a host kept from a machine: the mean, and the highest.

| Run | Commit | Cores of a replica's machine | Withheld | Checks |
|---|---|---|---|---|
| 1,023 gateway processes | `b0685e70` | 4 | 0.1; 0.3 | Passed |
| Rolling restart | `b0685e70` | 4 | 0.2; 1.4 | Passed |
| `growth-long` | `26b7fea1` | 8 | Up to 4.6 | **Stopped after 14 minutes** |
| `growth-fork` | `023fa37d` | 8 | 1.3; 3.2 | **The feeds failed** |
| `ten-liars-peak` | `023fa37d` | 8 | 1.3; 3.3 | Passed |
| A fork of ten minutes on 200 million accounts | `023fa37d` | 8 | 0.8; 2.3 | **One replica failed two** |
| `growth-fork` with 90 s more load | `9467565a` | 8 | 0.6; 1.7 | Passed |
| `growth-long`, with separate machines for the load | `638ed6e3` | 8 | 0.6; 1.1 | Passed |
| `growth-fork` | `4aa48f10` | 8 | 0.3; 1.4 | Passed |
| `growth-slow-quorum` | `4aa48f10` | 8 | 0.4; 1.5 | Passed |
| A fork of ten minutes on 200 million accounts | `4aa48f10` | 8 | 0.4; 1.7 | Passed |
| Twelve slow disks | `4aa48f10` | 8 | 0.4; 2.6 | Passed |

## A thousand gateway processes

`peak-fork.json` ran for 135 s from 1,023 processes, which is 33 for each bank, on 25 machines of 8 cores. Each had the serial collector and a heap of 400 MB. They used 119 cores on average, so fewer machines might hold them.

All 9.2 million transfers were saved. Writes resumed 7.7 s after the sides met, and the backlog was cleared after 24 s. Receipts were replaced after 26 s, and all feeds were current after 39 s. In the recovery the replicas' machines had only 0.3 to 1.0 idle cores; the manual advises six.

## A rolling restart

`peak-rolling-restart-all.json` stops or kills one replica every 7 s. p99 was 745 ms, the longest wait 2.7 s and the longest stall 0.9 s. The slowest replica voted 20 s after its start.

## Thirty minutes

The first run, at `8978abba`, failed after 25 minutes, because a lagging replica got too few blocks from the others. That limit was raised.

In the second, four machines each ran a replica and a quarter of the load, and nine ran the object store. From the warm-up on, the hosts withheld 3 to 4.6 cores from two of them, and the load process took most of the rest. One replica fell over 2,000 blocks behind. It caught up at 970,000 entries a second once its host was quiet.

Four seats need all four for finality, so the load processes held every transfer of those minutes. They then spent their time in the collector, and never cleared their backlog. One had 21 million events of its feeds in the testbed's recorder. The replicas stayed near 7 GB resident and 6 GB of local disk, at a fraction of the rate.

That run shows nothing about 30 minutes. In the next, four more machines of 8 cores ran the load, and **it passed every check**: 545 million transfers, at a p99 of 872 ms and a longest wait of 2.7 s.

| Minutes | Resident size of the four replicas, GB | Local disk, GB |
|---|---|---|
| 0 to 10 | 6.1 to 9.4 | 0.1 to 10.3 |
| 10 to 20 | 7.5 to 10.9 | 6.5 to 10.1 |
| 20 to 30 | 7.5 to 10.9 | 6.0 to 10.2 |

Each replica's highest resident size was the same in the last two periods. The disk rises and falls with the merges of the payment index. Only the block index grew, by 0.6 MB a minute.
p99 was 586 to 758 ms in each of the first 23 minutes, and up to 1,352 in the last seven, while the hosts withheld more from one replica's machine. The run does not separate that from other causes.

## A long fork on a large state

`peak-fork-long.json` ran with 200 million accounts and the default heap of 16 GiB, which the manual advises. No replica exited. All 47.9 million transfers were saved.

| Writes resume | Backlog cleared | Receipts replaced | All feeds current |
|---|---|---|---|
| 34 s | 71 s | 116 s | 114 s |

Replica 22 fetched the winner at a third of the others' rate. It then downloaded the whole state for 120 s, instead of the blocks that it lacked. When the load ended, it still fetched the payment index and the old blocks, so it failed `history_is_identical` and `honest_replicas_recover`. It and one other replica logged that their heap was short.

After [the fix](bugs/snapshot-after-rollback.md), the same run **passed every check** at `4aa48f10`. Writes resumed after 27.3 s, and the backlog was cleared after 47.4 s. Receipts were replaced after 110 s, and all feeds were current after 100 s. A replica was at most 14.7 GB resident. Its hosts were quieter, so the run does not show that a replica was late again.

## Feeds after a fork at 300,000 a second

| Load after the sides meet | Writes resume | Backlog cleared | Receipts replaced | Feeds |
|---|---|---|---|---|
| 70 s, as in `growth-fork.json` | 13.4 s | 37.0 s | 48 s | 28 current after 43 to 72 s, and three never |
| 160 s | 11.4 s | 25.5 s | 36 s | 30 current after 35 to 55 s, and bank 1 after 73 s |
| 70 s, at `4aa48f10` | 11.8 s | 25.1 s | 46 s | All current after 56 s |

One of the three was [a bug](bugs/feeds-never-current-after-fork.md), which the second run had fixed. Banks 0 and 1 send 85% of the load, so their feeds have the longest backlog. The second run also had quieter hosts. It shows that every feed becomes current under load, and is no pass of the scenario itself.

The third run is the scenario's first pass. It had the quietest hosts, and no change since the second run had aimed at the speed of feeds. So it may fail again on busy hosts.

## A slow quorum and slow disks

Both ran without [the longer deadline](bugs/slow-reports-extended-a-faulty-leader.md). [The earlier runs](headroom-runs.md) had it, on other machines.

| | With the longer deadline | `4aa48f10` |
|---|---|---|
| Slow quorum: thousands saved a second while slow; in the next 20 s | 215 and 250; 374 and 395 | 263; 364 |
| The longest wait, s | 27.0 and 16.9 | 18.1 |
| p99 from 20 to 40 s after the slowness, s | 7.4 and 1.4 | 2.4 |
| Slow disks: saved a second | 193,073 | 198,948 |
| The longest stall; the longest wait, s | 0.3; 5.5 | 1.8; 2.8 |
| Leaders | 1 | 4 |

The backlog was about 1.5 million transfers, and those 20 s drained 1.3 million. In the next 20 s the leader changed twice, with a stall of 1.1 s; the cause was not examined.
The slow disks were the first 12 machines, which need not be the earlier run's. Their limit began and ended 6 s after the phase, so the rate covers 29 s of it.

## Ten faulty replicas

The honest banks' p99, in ms. The runs had different machines.

| Mode | 0.4.0, `51b38133` | `023fa37d` |
|---|---|---|
| `withhold-batches` | 639 | 680 |
| `no-votes` | 827 | 823 |
| `junk-batches` | 1,114 | 831 |
| `costly-entries` | 754 | 1,032 |
| `starve-commits` | 1,761 | 1,827 |
| `censor` | 2,195 | 2,359 |
| `slow-leader` | 2,245 | 2,073 |
| The longest wait | 6,300 | 5,825 |

Four modes were slower and three faster, and all met their targets. [A smaller copy](headroom-runs.md#alternating-runs-on-one-machine) had been 50 ms slower under `junk-batches`; that did not show here.
