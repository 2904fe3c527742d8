# Batch and block intervals

## Problem

A transfer waits for its batch and then for a block. Shorter intervals reduce that wait, but each batch is a message to 30 peers, and each block is two rounds of
signed votes and a stored certificate. That cost does not depend on the rate: a replica used 0.53 cores at 5,000 transfers a second and 0.80 at 35,000.

## Options

These are **single runs** at 5,000 transfers a second, with 31 replicas and the reference WAN. The machine had 32 AMD EPYC cores without AVX-512.

| Batch / block interval, ms | p50, ms | p99, ms | Worst bank's p99, ms | Cores for each replica | Evidence, MB an hour |
|---|---|---|---|---|---|
| 10 / 25 | 394 | 591 | 720 | 0.64 | 229 |
| 20 / 40 | 400 | 612 | 807 | 0.53 | 148 |
| 40 / 80 | 413 | 611 | 820 | 0.39 | 74 |
| 20 / 40, no packet loss | 383 | 486 | 511 | 0.48 | 149 |

The intervals change CPU and evidence much more than latency: all three are within the spread of repeated runs (21 ms at p50, 85 ms at p99).
Packet loss sets the tail, and no interval recovers the 125 ms that it costs at p99.

## Choice

The first choice was 20 / 40 ms, because 40 / 80 left only 7 ms below the p50 target at a low rate. It was wrong for the machine that the target is about.
At peak that machine is short of CPU, and each hop waits about 10 ms for a processor. [A fast leader](view-duration.md) also lowered the floor by about 50 ms.

A replica writes `1 / batch + 2 / block` frames a second to each peer, and a transfer waits half of each interval. For a given wait, the frames are fewest
when the block interval is 1.4 times the batch interval. **The default is 40 / 60 ms**: 58 frames instead of 100, for 20 ms more. The consensus thread used
0.53 cores at 55,000 a second with it, and 0.555 at 45,000 with 20 / 40 (one run each; the first also moved the gateway sockets to another thread).
A replica on its own machine can afford shorter intervals.

Two other ways to save frames were rejected by calculation. Holding a vote for the next one saves as much for each millisecond as longer intervals do.
Sending one batch just before each proposal makes the leader verify a whole block at once, and the margin for that uses up the gain.
