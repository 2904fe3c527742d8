# Batch and block intervals

## Problem

A transfer waits for its batch and then for a block. Shorter intervals reduce that wait, but each batch is a message to 30 peers, and each block is two rounds of
signed votes and a stored certificate. That cost does not depend on the rate: a replica used 0.53 cores at 5,000 transfers a second and 0.80 at 35,000.

## Options

These are **single runs** at 5,000 transfers a second, with 31 replicas and the reference WAN. [The manual](../docs/performance.md#the-baseline-rates-and-settings) has the commands and the hardware.

| Batch / block interval, ms | p50, ms | p99, ms | Worst bank's p99, ms | Cores for each replica | Evidence, MB an hour |
|---|---|---|---|---|---|
| 10 / 25 | 394 | 591 | 720 | 0.64 | 229 |
| 20 / 40 | 400 | 612 | 807 | 0.53 | 148 |
| 40 / 80 | 413 | 611 | 820 | 0.39 | 74 |
| 20 / 40, no packet loss | 383 | 486 | 511 | 0.48 | 149 |

The intervals change CPU and evidence much more than latency: all three are within the spread of repeated runs (21 ms at p50, 85 ms at p99).
Packet loss sets the tail, and no interval recovers the 125 ms that it costs at p99.

## Choice

The default stays 20 / 40 ms. 10 / 25 costs a fifth more CPU for no clear gain. 40 / 80 saves a quarter of the CPU and half of the evidence, but its p50 leaves only 7 ms
below the target of 420 ms at a low rate. It is the setting to try when replicas share a machine. View durations are in [leader pipelining](leader-pipelining.md).
