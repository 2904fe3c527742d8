# Bottlenecks on a real network

[Performance on a network](first-version-figures.md#on-a-network) has the method and the final figures. Each row here is one run.

## 31 replicas on ten machines at 60,000 a second

| Commit | Change | Saved a second | p50 | p99 |
|---|---|---|---|---|
| c7e1b96 | Library verifier, one thread for each replica | 8,545 | 69 s | 79 s |
| 9c00c75 | The same, repeated by mistake | 8,349 | 54 s | 58 s |
| a08fceb | Fixed-key verifier | 59,444 | 1,788 ms | 10,396 ms |
| b92091d | 3 workers, Parallel GC with a 1.5 GB young generation | 59,974 | 644 ms | 3,508 ms |
| b92091d | Warm-up of 60 s instead of 30 s, no profiler | 59,488 | 541 ms | 2,609 ms |
| 0da9b1d | Short origin penalty, later batch requests, sliced checkpoints, warm-up ramp | 59,951 | 499 ms | 938 ms |

The first two runs failed the liveness checks, because millions of transfers were pending at the end; no safety check failed.
One more run sent nothing, because its start time passed before the gateways had connected. In the fifth run two of the
93 gateway processes exited with an error and left no records, and in the fork run one did.

- **One thread for each replica was too little on a shared host.** On the machine with four replicas the hypervisor took 1.9 cores. Those
  replicas fell behind and fetched 343 to 420 MB of blocks each. With workers the worst figure was 185 MB, and with the later changes 7 MB.
- **The penalty for late batches hit honest origins.** p99 rose to 2.5 s once in every view and fell at its end. A leader counted all voters that had
  fetched any batch of an origin, and then held that origin's batches for the rest of the view. Retransmissions and pauses are enough to reach
  `f + 1` that way. Requests now count for each batch, and the penalty starts at 250 ms. The fork run (b92091d) predates this fix.
- **Cold JVMs.** At full load from the first second, a backlog of 220,000 transfers took 20 s to clear. With the ramp none forms.

## One machine for each replica

| Commit | Change | Saved a second | p50 | p99 |
|---|---|---|---|---|
| 4ae38ff | Defaults, G1 with 12 GiB | 299,457 | 545 ms | 1,083 ms |
| 4ae38ff | ZGC with 12 GiB | No load: the replicas were ready 36 s after the start time | | |
| 4ae38ff | Batches every 8 ms, blocks every 15 ms, G1 with a 20 ms goal | 400,761 | 649 ms | 1,434 ms |
| e64c14e | Default intervals, and proposals of over 4,096 entries on the bulk lane (discarded) | 399,224 | 712 ms | 1,693 ms |
| 9bf68ca | ZGC growing from 3 to 8 GiB, 4 MiB receive buffers | 297,748 | 2,116 ms | 8,536 ms |
| 9bf68ca | ZGC fixed at 3 GiB and pre-touched | 289,789 | 585 ms | 983 ms |
| 9bf68ca | The same | 285,703 | 630 ms | 1,763 ms |
| 9bf68ca | The same at default intervals | 459,424 | 829 ms | 3,553 ms |

Several settings changed between most rows, and the hosts' noise is as large as the effects, so only the large differences mean much.

- **New memory is slow on these virtual machines.** Latency rose while ZGC's heap grew, and G1 paused for up to 171 ms. A small, fixed, pre-touched heap
  took p99 from 8,536 ms to 983 and 1,763 ms.
- **A new leader starts with a small TCP window.** Its consensus connections were nearly idle, and peers advertised about 100 to 120 kB, against 1.6 MB and more
  on the bulk lane. Proposals at 400,000 a second need 450 kB/s, which that window does not carry over 300 ms. Sending large proposals on the bulk lane
  did not help; they then wait behind batches. Larger receive buffers were not measured alone. A shorter encoding of the outcomes is untried.
- **The load generator gave up on starting replicas after 15 s**, and the checker cannot know that a shard is missing. It now waits two minutes.

## Transfers that took 10 s

In several runs a few transfers took 10 s while all others took under 2 s. The cause was found by reading the code, not reproduced in a test. A replica that catches up
commits a certified block's ancestors before the certified block. If its head changed in between, the gateway server could not prove those
blocks and dropped their receipts, so the entries waited for their 8 s expiry and a retry. It now keeps a block until a head proves it.

## Before and after long views

[Long views](view-duration.md), batch requests to near peers, and cheaper gateway and replica paths went in between these commits. The earlier runs are those of 0da9b1d to 9bf68ca.

| Run | Earlier | 3cc4fa1 |
|---|---|---|
| Ten machines, peak | p50 499 ms, p99 938 ms, maximum 10.9 s | p50 439 to 481 ms; p99 541, 582 and 936 ms; maximum 1.5 s |
| Power loss of all machines | No receipts for 11.5 s | Longest stall 15.7 s, by the stricter definition |
| Fork by 14: recovery, backlog cleared | 14.9 s, 39.3 s | 15.2 s, 32.4 s |
| Highest rate with p99 under 1 s | 289,789 (983 ms) | 449,061 (758 ms) |
| 100 replicas: recovery, backlog cleared | 10.7 s, 26.6 s; only 96 replicas and 43 attackers started | 10.7 s, 23.4 s |

- A run at 400,000 a second with only long views, near-peer requests and the first gateway changes had p50 466 ms and p99 641 ms, against 649 and 1,434 ms before. Batches took 546 ms at p99 from
  broadcast to commit. No run separates those three changes at that rate.
- **Missed starts** came from choosing the start time before `cluster init` had finished on the slowest machine. Choosing it afterwards, 25 to 50 s ahead, lost no process in nine runs.
- **Wrong guess.** With 4 of 8 cores used at 400,000 a second, 500,000 looked safe, and runs at 600,000 and 720,000 were queued behind it. They were cancelled. A replica that falls behind fetches
  blocks whose batches are also on their way, which adds to its work, and because it does not vote, leaders stop extending their views. That rule is meant for a rejoining
  replica; telling the two apart is untried.

## A thousand machines

| Commit | Replica machines | Peak p50, p99 | Recovery, backlog cleared | Checks |
|---|---|---|---|---|
| f360d63 | Ten with 8 cores | Each second's 0.7 to 4.6 s, and 4.0 to 9.9 s | 14.5 s, 55.4 s | `attacks_happened` failed: the branches had no view in common |
| 3cc4fa1 | 31 with 4 cores | 404 ms, 536 ms | 8.0 s, 18.5 s | All passed |

Both had 961 one-core gateway machines. The first run's records pointed at its replica machines:

| Suspect | Evidence |
|---|---|
| 18,248 connections | A replica used 1.15 cores, against 1.14 with 93 gateway machines. |
| Cold one-core JVMs | The median gateway machine used 0.17 cores, and the busiest 0.43. |
| The test network's delay of a first packet | Not measured. The second run had the same network and no such tail. |
| The hypervisor | Two machines used 6.4 and 6.5 cores and lost 3.1 and 2.8 more, of 8. Their seven replicas were starved, also as leaders. |

The second run therefore gave each replica its own machine, where the worst loss was 1.3 of 4 cores. The code changed too, so starvation is the likely cause and not a proven one.
