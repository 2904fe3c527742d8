# Pipelined against rotating leaders

## Problem

A leader that changes with every block must wait for the previous block's certificate, so blocks are a wide-area voting round apart and a transfer waits
for the next one. A leader that keeps its view proposes without waiting, but a slow or badly placed leader then affects every block of that view.

## Options

The same code does both, by `view_duration_ms`. These are **single runs** at 5,000 transfers a second, with 31 replicas and the reference WAN.
The machine had 32 AMD EPYC cores without AVX-512.

| `view_duration_ms` | p50, ms | p99, ms | Worst bank's p99, ms | Longest stall, s | CPU for each transfer, µs | Evidence, MB an hour |
|---|---|---|---|---|---|---|
| 0 (rotating) | 509 | 1,401 | 1,833 | 1.1 | 84.5 | 26 |
| 5,000 | 400 | 612 | 807 | 0.2 | 106.7 | 148 |
| 20,000 | 390 | 574 | 769 | 0.2 | 104.9 | 150 |

Rotation adds 110 ms at p50 and more than doubles p99. It was the only one of the three with refusals (209). It makes fewer blocks, so it needs a fifth less CPU and a sixth of the evidence.

## Choice

Views of 5 s. The gain of 20 s views is within the spread of repeated runs (21 ms at p50, 85 ms at p99), and a 30 s measurement sees only two or three of their leaders.
A slow leader would keep its view four times as long.

Not measured: rotation at higher rates, and any of the options with a faulty leader.

Traces on real machines later showed that changes of leader and distant leaders were most of the tail, and [the length now depends on the leader](view-duration.md).
