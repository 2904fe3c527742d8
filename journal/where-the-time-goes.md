# Where the time goes

The main job is a transfer at 300,000 a second, each signed alone, and the recovery from a fork at that rate. Both ran in the [standard network test](../docs/performance.md#the-standard-network-test), on 31 machines.
`zinnia-testbed check` prints the phases of a transfer and of a block. The phases of a recovery are in each replica's log. The machines' use is from `/proc`, sampled every 2 s.

## A transfer

**The limit is 310 ms for the median transfer, and 355 ms for the farthest region.** That counts only the network's delays: origin to leader, leader to voters, and two rounds of votes that each end with the 21st arrival.
It assumes the leader's region of these runs. The best region gives 265 and 350 ms. Computing needs about 3 µs for each transfer and replica, which is one of eight cores, so it need not add to that.

The first run is the best of five on one set of busy hosts, and the second is the worst. Cells are p50 / p99 in ms.

| Until the transfer is | Limit, mean | `06166862` with low-priority workers | `23b07d6c` |
|---|---|---|---|
| Admitted by its replica | 0 | 63 / 216 | 164 / 12,755 |
| Sent in a batch | 0 | 6 / 82 | 112 / 2,082 |
| Selected by the leader | 57 | 176 / 399 | 647 / 1,785 |
| Proposed | 0 | 11 / 31 | 27 / 175 |
| Received by the origin, in a block | 57 | 87 / 165 | 96 / 450 |
| Executed there | 0 | 11 / 167 | 20 / 504 |
| Synced | 0 | 8 / 75 | 17 / 155 |
| Prepared | 104 | 152 / 288 | 285 / 645 |
| Committed | 85 | 146 / 228 | 225 / 448 |
| Verified by its gateway | 0 | 13 / 167 | 72 / 727 |
| **In all** | **302** | **689 / 1,171** | **2,226 / 14,639** |

For the median block of the first run, in ms from its proposal:

| The replicas that had | Half | 90% | The last |
|---|---|---|---|
| Received it | 95 | 141 | 228 |
| Voted | 122 | 288 | 408 |
| Committed it | 411 | 466 | 8,880 |

- **Up to the 90%,** a voter computed for 9 ms of a block, synced twice for 8 ms, and waited 273 ms for votes. It waited 1 ms for earlier blocks, and not for batches or signature checks. These are medians.
  Of a machine's 8 cores, 4.7 computed, the host withheld 1.0, and 2.2 were idle. The replica took 3.0, the gateways 0.9, and the test network's tunnels most of the rest. A machine sent 335 Mbit/s, and its disk was busy for 13% of the time.
- **The last one** was the same machine for every block. Its host withheld 3 cores. It holds up nobody, because its gateways had left it.
- **The waiting is for slow machines.** Eight of 31 had marked themselves as slow for part of the time, so the 21st vote came from a farther region or a slower machine.
  The leader also waited for a quorum's acknowledgements, so a transfer waited for those machines three times.
- **In the second run** about ten machines had no processor time left. The core thread of such a machine ran for 45% of the time, and waited for a processor for another 45%.
  The quorum then saved 272,000 a second, and the excess waited at the gateways. Moving gateways cost the others more, which kept the overload up.

So the next steps were to give each machine less to do, to let the core thread go first, and to let the leader propose before a quorum has acknowledged.

## A recovery

A fork of 60 s at 300,000 a second, at `c607be2a`. The times are in seconds from the heal, over the 17 honest replicas. [The limit](long-forks.md#roofline) was 17.5 s for sending both branches whole at 450 Mbit/s and replaying on one thread.

| Phase | Half | 90% | The last | Of 8 cores: busy; withheld | Received, Mbit/s |
|---|---|---|---|---|---|
| Frozen | 0.1 | 0.2 | 0.2 | | |
| Reports sufficient | 0.6 | 0.8 | 0.9 | | |
| Both branches stored (13 replicas had them before the decision) | 10.6 | 11.5 | 11.9 | 4.5; 0.8 | 435 |
| Epoch record adopted | 12.1 | 12.2 | 12.2 | | |
| Winner committed | 13.5 | 17.2 | 20.5 | 4.1; 0.7 | 75 |
| Replay committed; writes resumed at 19.4 | 19.3 | 31.3 | 95.1 | 3.4; 0.7 | 80 |
| Backlog cleared | | | 76.8 | 5.2; 0.8 | 220 |
| Displaced receipts replaced | | | 122.1 | | |

Disks were busy for 9% to 17% of the time. The fetch was limited by the links, and the replay by one thread and its votes, with 3.7 cores idle.
Two of the last three replicas had 1.5 and 2.3 cores withheld. The very last had a fault: it had dropped its late copy of the replay, and read the payment index for each entry.
The backlog waited for the busy gateways' windows, and shared the processors with feeds and lookups.

## After those changes

`4a26ea51`, on other machines. The transfer is from the median of three runs.

| Until the transfer is | Limit, mean | p50 / p99, ms |
|---|---|---|
| Admitted; sent in a batch | 0 | 51 / 254; 5 / 58 |
| Selected; proposed | 57 | 148 / 307; 12 / 32 |
| Received; executed; synced | 57 | 61 / 120; 10 / 214; 6 / 62 |
| Prepared | 104 | 138 / 218 |
| Committed | 85 | 129 / 183 |
| Verified by its gateway | 0 | 11 / 198 |
| **In all** | **302** | **591 / 1,047** |

The median is 1.9 times its limit of 310 ms, and the p99 is 2.9 times the farthest region's. Half of the replicas had committed the median block 354 ms after its proposal, 90% after 392, and the last after 716.
The last was one of two machines for 73% of the blocks. Their hosts withheld 2.8 and 2.3 cores, the most of all. On average 4.7 cores computed, 0.7 were withheld and 2.5 were idle. A machine sent 333 Mbit/s, and its disk was busy for 11% of the time.

| Recovery, seconds from the heal | 60 s at 300,000 a second: half; 90%; last | Ten minutes at 60,000 |
|---|---|---|
| Both branches stored, where that preceded the decision | 6.3; 6.4; 6.4 | 15.1; 18.5; 18.6 |
| Epoch record adopted | 6.7; 6.9; 6.9 | 18.8; 18.9; 18.9 |
| Winner committed | 9.5; 12.8; 13.9 | 23.9; 39.8; 58.5 |
| Replay committed | 17.3; 21.4; 22.4 | 37.9; 62.3; 80.9 |
| Writes resumed | 18.1 | 37.7 |
| The limit, for the bytes that are now fetched | 11 | 24 |

After the ten minutes, the last three replicas were those with the most withheld cores: 1.7 to 3.2. During both replays, 3.5 to 4.4 cores were idle, and the links nearly so.

## What stands in the way

- **The worst bank's p99:** its machine is short of processors. In the slowest 1%, admission, execution and the receipt take 361, 120 and 245 ms, against medians of 51, 10 and 11. A transfer costs a replica 9.5 to 9.9 µs, and signatures are 4.3 of those.
- **The median:** selection takes 91 ms more than the network needs. The quota that causes part of that keeps faulty origins from removing an honest leader, and [a larger one failed that attack](origin-throughput.md).
- **The leader's region:** in these runs the leader was not in the best region, which costs the median transfer 45 ms. That was not examined.
- **The replay** runs on one thread, and each of its blocks needs two rounds of votes from 12 of 17 replicas. The core thread was busy for only about 45% of that time, so the waits between its stages come first.
- **Feeds and receipts after a long fork** had only about one idle core left on each machine.
