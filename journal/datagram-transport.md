# The datagram transport

## Problem

On 31 machines with 1,500-byte packets, commit f7d76ed saved 16,228 of 60,000 transfers a second with CUBIC at up to 0.5% loss. With BBR at 0.5% to 3% it saved 54,512, at a p99 of 15 s.
The testbed hid this: it turned a loss into a delay, and had no congestion window.

| Option | Result in a prototype, at 300 ms and 3% loss |
|---|---|
| TCP with BBR | A batch takes 978 ms at p99. A stock Debian kernel does not offer BBR. |
| QUIC streams | 777 ms with BBR; Reno and CUBIC collapse. |
| QUIC datagrams with parity | 169 ms, at twice the CPU. Its BBR overloads a bottleneck, or with pacing stalls. |
| UDP with parity for each message | 152 ms. Moving a half-sent message to TCP needs a second mechanism against loss and duplicates. |
| **Numbered segments, with parity over ranges** | Chosen. The same frames run on both paths, so a fallback is only a retransmission. |

## Decisions

- **The control lane is ordered and repeated; the others are unordered and have parity.** A vote is one packet, so its parity would be a copy. A repeat in a later packet also outlasts a short burst.
- **Parity is computed for each link,** because its amount follows that link's loss. The last symbol of a group also covers the 16 segments before it, which solves a second loss 40 ms later.
  The field multiplication is a plain loop over 64-bit words. It had 9% of the Java samples, too little to justify the Vector API.
- **Keys follow from the packet number.** Rotation needs no message, so it cannot be lost. BoringSSL in Netty has no key exporter, so each side sends a secret.
- **One TCP connection, not two.** Priorities apply in the process, and the kernel holds about 16 KiB. On the fallback, a lost packet of a batch now delays votes too.
- **Segmentation offload only without parity.** A queue on the sending host drops a joined group as a whole. This was reasoned, not measured.
- **Two windows.** One that obeys delay would yield everything to CUBIC, and one that obeys loss would let a catch-up fill the queue before the votes. So only bulk data obeys delay.

## Each step's gain

One run each. The real machines had stock socket limits and CUBIC. The runs with 10 replicas shared a busy machine, on the emulated `heavy-loss` at 12,000 a second unless stated.

| Step | Before | After |
|---|---|---|
| The testbed drops packets, and TCP has a window | No collapse on one machine | With `block-udp` for all: 1,200 a second |
| UDP, 10 replicas | That run | 11,999 a second, p99 593 ms; 566 ms with bursts of 10 ms |
| UDP, 31 real machines at peak (commit 643f0f7) | 54,512 a second, p99 15,106 ms, with BBR | 59,943 a second, p50 378 ms, p99 497 ms, worst bank 539 ms; 19.9 µs of CPU for each transfer |
| Batch requests wait while their link is full (all on TCP) | 1,200 a second, a stall of 116 s | 2,189 a second, longest stall 5.3 s |
| Redirecting gateways: one bank sends 75% of 9,000 a second over 70 Mbit/s | 7,530 a second, p99 21,266 ms | 9,006 a second, p99 484 ms |
| Redirecting all gateways of the one bank without UDP, not a share | p99 4,407 ms | p99 788 ms |
| A late replica assembles blocks from held proposals, and asks near peers | Fetched the blocks that it held | Fetches none of them, in the simulator. Not timed alone. |

A replica that was paused for 30 s, at 12,000 a second, was `ACTIVE` 3.7 s after it resumed. In a second run, with a load average of 70 on 32 cores, it took 6.7 s.

**Why a late replica stayed late.** It fetched whole blocks whose batches were already on their way, from any continent, behind 4 MB in the kernel. Lanes remove the queue, and held proposals the copies.
The same pattern existed for single batches: every holder was asked within 200 ms, and each queued its copy where no acknowledgement could cancel it.

## One link

In virtual time, with the peak's messages (285 kB/s). The delay is that beyond the path's, p99 / p99.9 in ms.

| Round trip, loss | Batches | Control | kB/s sent |
|---|---|---|---|
| 20 ms, none | 0 / 0 | 0 / 0 | 291 |
| 300 ms, 0.5% | 0 / 0 | 0 / 13 | 362 |
| 300 ms, 3% | 0 / 40 | 13 / 15 | 450 |
| 300 ms, 3% in bursts of 10 ms | 331 / 621 | 295 / 369 | 451 |

Bulk data at a bottleneck of 300 Mbit/s reaches 290 at 20 ms, 286 at 300 ms, and 175 at 300 ms with 3% loss, where the receive window limits it.
Ten links that offer 21.3 Mbit/s leave a Reno flow 22.4 of 50, or 4.1 of 27. Alone at 20 Mbit/s they deliver 19.2.

On real sockets, `TransportBenchmark bulk` carries 2.5 to 3.1 Gbit/s at 6 µs for each datagram, both ends together. `peak` costs 40 µs for each, half of it in the kernel, with thread wake-ups the largest part.
Behind a token bucket of 100 Mbit/s, bulk data alone gets 93. A CUBIC flow then takes 85, and 89 against a BBR flow: the difference is the tenth that bulk data keeps.

## Wrong guesses

- A tighter loss threshold without a queue cut the loss at a policer from 18% to 12%, but random bursts then held bulk data to 19 Mbit/s instead of 257. Requiring two lossy rounds in a row,
  and no growth after the first, kept both. A policer still drops 12% of a long transfer.
- Rounding timers to 4 ms was expected to cut the CPU of `peak`. It changed nothing measurable.
- Redirected gateways first all returned after 30 s, so the admitted share could rise only once in that time. Their absence is now 30 to 60 s.
- A token bucket on the sending host gave CUBIC 5 Mbit/s, because Linux limits what a TCP socket queues locally. The figures above have the bucket on the receiving side.

## Not solved

With every link on TCP the log carries about 2,000 a second, which [turned out to be their capacity](overload.md#every-link-on-tcp). Batches that a peer has already fetched are still sent to it.

## Each step on 31 machines

The standard network test on `heavy-loss` at 60,000 a second, one run unless stated:

| Commit | Adds | p50 / p99, ms | CPU for each transfer, µs |
|---|---|---|---|
| `643f0f7` | Datagrams | 378 / 497 | 19.9 |
| `9077ae8` | The new leader rules | 363 / 485 | 22.2 |
| `252f068b` | Finality for every block, batch order, and the rest; median of three | 379 / 544 | 23.7 |

The last row ran beside three other test clusters, so its rise is not isolated. We measured one machine only at the end, and found that its overload collapsed. [The causes](overload.md) were others. The suspects were the
cost of emulating each packet, and timeouts that remove every leader once all processors are busy. Neither was tested.

## The rules with their constants

The manual summarizes these rules of 0.4.0.

| Lane | Carries | Against loss |
|---|---|---|
| 0 control | Votes, proposals, heartbeats, requests and gossip. Only this lane is ordered. | A repeat in the next packet. From 0.7% of loss two, within 14 ms and after 30 to 47 ms. |
| 1 required | Batches that a peer requested, and the content of a fork's branches | Parity |
| 2 batch | New batches. Each names its predecessor, so that the leader restores their order. | Parity |
| 3 bulk | Headers, blocks and state | Parity |

- **Priority.** A lower lane is sent first, but bulk data keeps a tenth of the window. Queues are in the process, on TCP too. Limits has their sizes.
- **Reliability.** Each lane is a sequence of numbered segments, which are retransmitted until they are acknowledged. Redundancy follows the measured loss.
  It stops below 0.05% of loss, on an overloaded path, and in a lane with a backlog.
- **Flow control.** A peer that is proven faulty, or above its message rate, is offered no window. On UDP it then sends no new segment.
- **Congestion.** The window starts at 4 MB/s. It shrinks by 30% when a queue coincides with additional loss, when heavy loss lasts two round trips, or when pauses of the peer overflow its socket twice in 400 ms.
  A single burst of loss changes neither the window nor the redundancy. A queue alone slows bulk data.
  A faulty peer can hide congestion, so a queue on the links to half of the seats also limits each bank's rate in lanes 1 and 3.
- **Pacing.** A link sends at most 40 MB/s. The data lanes of all links take turns at 1.5 times their recent mean rate, or at least 64 MB/s, so that votes do not wait behind the copies of a batch.
  A peer's socket holds about 185 packets, so a peer that is paused for 75 ms at a time receives about 3 MB/s on each link.
- **Path.** A connection starts on TCP, and moves to UDP when a full-size probe is acknowledged. It moves back after 1 s and a round trip without an acknowledgement,
  when one segment is lost ten times, when retransmissions exceed three times the new segments, or when data waits for 1.5 s and three round trips while the link carries under 64 kB/s.
  In the last three cases, it moves to UDP again only after the path has delivered 64 kB/s of probes for 1.5 s. That trial is due after 5 s, and 3 s after each failure. It ends early once it falls behind that rate.
  A node starts at most two trials a second, and spaces failing ones so that they offer about 48 kB/s over all links. After a long limit, 30 links return within about a minute.
  The first wait doubles, up to 160 s, each time that a path fails within a minute of passing. Segments keep their numbers, so no message is lost or duplicated.
