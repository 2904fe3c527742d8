# The gateway path: receipts, finality and failover

## Problem

At peak, 4,000 gateways each send 15 transfers a second into 40 blocks a second. A gateway rarely has
two transfers in one block, so batching within a gateway saves nothing: each transfer is one request
and one response with a block proof of about 2 KB. After a 60 s fork about 2 million receipts are
displaced at once. Up to 14 of the 31 replicas that a gateway can ask are lying.

## Measurements

Thread CPU time, median of five runs on a machine that other work had overloaded.

| Step | Time |
|---|---|
| Sign one entry (library) | 7.7 µs |
| Verify the 21 signatures of a block proof (library) | 814 µs |
| Encode, decode a block proof of 1,690 bytes | 3.4 µs, 2.7 µs (best runs 1.2, 1.0) |
| Find a verified proof by its 258 header bytes | 0.34 µs |
| Build the results tree of a replay block of 32,768 entries | 6.4 ms |
| Encode one result with its path from that tree | 0.31 µs |

With 7 replicas, 800 gateways and 12,000 transfers a second, the client's event loops used 86 µs for
each transfer, 21 of them in the kernel, WAN emulation and recording included. The load average was
about 65 on 32 cores. The Java profile was flat: no method had more than 4% of the samples.

## Decisions

Only the chosen designs were built. The figures for the others are derived from the table.

- **The proof cache is keyed by header, certificate epoch and finality.** Each replica collects a
  different set of commit votes, so a key of the proof's bytes would verify each block 31 times in
  a process with many gateways: one core with the library verifier. A hit uses the cached proof and
  never decodes the received one, so a forged certificate for a cached header is harmless.
- **Finality and displacement are resolved for each block, at a replica of another bank.** The
  question is a block id and the answer a path. It doubles as the cross-check, and it works while
  the submit stream is on a liar. Pushing final proofs on the submit stream would double its
  messages, and would leave finality to the one replica that is least trusted.
- **A displaced transfer is looked up, not submitted again.** Signing 2 million entries costs 15 s
  of CPU before any verification. Only a number reported as unused is submitted. A false report
  causes a duplicate, which the ledger skips.
- **Lookups are grouped by block across all streams.** One `findReceipt` for each would rebuild a
  tree each time: 3.5 hours for 2 million. A cache alone fails too, because each gateway walks all
  61 replay blocks in order, which is the worst case for LRU. One pass over everything queued costs
  0.4 s of tree building, however many lookups it answers.
- **A missed rejection is cancelled.** Submitting it again could apply a payment that the
  application has repeated. Leaving its number unused would stop the gateway at the gap bound.
- **Failover probes with `GetStatus` and sends entries only to a replica that claims to be
  writable,** starting with 64 in flight. A client cannot tell an outage from a false refusal, so it
  must keep looking, and looking by resubmitting would send the whole backlog each time.
- **The replica's pending limit follows its commit rate.** A fixed limit large enough for a backlog
  on fast machines is a queue of minutes on slow ones. Clients then time out and submit the same
  entries to a second replica, which adds load.
- **A token instead of client certificates.** It needs one Ed25519 signature and no X.509 code, and
  calls of different gateways can share a connection. It names the replica's transport key, so a
  lying replica cannot use it elsewhere. The server's identity is in a URI name instead of an
  extension, because Node.js exposes names but not extensions.
- **The journal writes each group as one frame.** Only the last frame can then be torn, so damage
  anywhere else is refused instead of truncated. Truncating would forget keys and repeat payments.

## The cost of a message

At 60,000 transfers a second the load generator used 5 of 32 cores, and the replicas' gateway side 3. The goal was to halve both.
**That goal is missed: each fell by about 30%.**

**Method.** Two or three small clusters ran at the same time on separate cores, so that they saw the same noise. Each gateway sent 15 transfers
a second. Other jobs kept the load average between 40 and 95, so a signature took 13 to 18 µs instead of 7.7. Each row is one run or pair.

The profile was flat because the cost is cache and TLB misses. A connection is idle for 67 ms between messages, and each of its objects is then
cold. Comparing two transfers that were 5 s old took 2 µs.

| Change | Measured alone |
|---|---|
| Single-stream connections, and sockets polled at the next timer | Load generator from 9.6 to 7.1 times its signing time. A replica's gateway path from about 13 to 10.3 times its own signature checks. The consensus thread ran 2,071 times a second instead of 5,821, in 4 replicas. |
| Huge pages, compact headers, Parallel collector and no leak detection, together | Load generator from 1.29 to 1.15 cores |
| Netty's leak detection off | It was 1.9% of the load generator's samples and 3.4% of the intake thread's. |
| Sorted arrays instead of two trees in `SendQueue` | Its share fell from 5.4% to under 2%. |
| The auditor scans shared blocks, and a conflict is decided once | Following receipts to finality fell from 9% to about 2%. |
| One routine presentation a second for each runtime, and no question about a block in its first round | Not measured alone. Unary calls had been a quarter of a replica's gateway threads at 15,000 a second. |
| Merkle paths verified in one buffer | From 9.6% to about 4% at peak; the first figure includes page faults. |
| `glibc.malloc.hugetlb=1` | 1% to 2%, within the noise. Not kept. |

All changes against 17547b0, with 4 replicas, 2,000 gateways and 30,000 a second. The third pair has an earlier commit, with ZGC.

| | Before | After |
|---|---|---|
| Load generator, cores | 3.64 / 3.69 / 3.82 | 2.60 / 2.56 / 2.97 |
| Consensus and gateway threads of all replicas, cores | 3.20 / 3.27 / 3.27 | 2.25 / 2.27 / 2.65 |
| p50, ms | 382 / 376 / 372 | 342 / 365 / 345 |

The first two pairs include changes to consensus. In the third, the gateway path of a replica fell from about 67 to 47 µs for each transfer, if consensus cost the same on both sides.
With 31 replicas at 60,000 a second on the saturated machine, the load generator still took 4.8 cores and the gateway threads 3.0, before request pacing:
a slower system had more entries in each message, which hid its cost.

**What is left** in the load generator: the kernel 29%, signing 17%, BoringSSL 8%, Netty 13%, the library 15%, and hashing and decoding 10%.
The first three are a floor for one request and one response for each transfer. Calling the TLS engine without Netty's handler might save 5%; it was not built.

**Single-stream connections.** The client names `submit.zinnia-replica` in its ClientHello, and the replica moves that socket to the intake thread
before the handshake. Netty's frame reader and HPACK codec remain, and either end works with grpc-java at the other. A second port would have changed
the genesis, and another ALPN protocol would not be gRPC. The intake thread reads its sockets just before it builds a batch, which adds no latency.
The client's timer has a tick of 2 ms.

### The single-stream connections alone

The hand-written HTTP/2 path was to be deleted unless it saves 5% of a replica's CPU. For the comparison, `ReplicaChannels.createSubmitCall` opened the call on a grpc-java
channel of its own, which the replica serves with grpc-java too. Everything else was `79351e92`.

Four replicas ran on the `reference` network with 520 gateways and 8,000 transfers a second, which is each replica's share at the peak. A run had 50 s of warm-up and
40 s of measurement. The two paths alternated, on a shared 32-core machine with a load average of 20 to 100. Every run passed its checks. The figures are cores.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Replica, grpc-java | 0.567 | 0.517 | 0.478 | 0.519 | 0.494 | 0.577 |
| Replica, single-stream | 0.458 | 0.472 | 0.378 | 0.437 | 0.391 | 0.434 |
| Saving, as a share of 1.4 cores at the peak | 7.8% | 3.2% | 7.1% | 5.9% | 7.4% | 10.2% |
| Load generator, grpc-java | 1.29 | 1.18 | 1.04 | 1.17 | 1.08 | 1.33 |
| Load generator, single-stream | 1.06 | 1.10 | 0.82 | 0.99 | 0.89 | 1.01 |

The median saving is 0.10 cores, or 7.2% of a replica at the peak, and 18% of the load generator. **The path stays,** but the margin is small: 1 of 6 pairs is below 5%.
The saving includes the move of the socket to the intake thread, which grpc-java's server does not allow.

### The load generator's collector

At peak, G1 paused the load generator for 60 to 680 ms about once a second, while the heap grew from 3 to 23 GB. Each pause counted as latency of the cluster.
A receipt stays reachable for about 6 s, so every collection of a small young generation copies nearly all of them. Runs with 4 replicas, 4,000 gateways and 50,000 a second:

| Collector | Cores | p50 / p99, ms | Pauses |
|---|---|---|---|
| G1, 3 GB touched in advance | 4.07 | 436 / 791 | 90 to 175 ms every 2 to 4 s |
| ZGC, 3 GB | 4.45 | 389 / 738 | |
| Shenandoah, 3 GB | 5.13 | 454 / 757 | |
| Second series: ZGC, 7 GB | 4.19 | 366 / 723 | |
| Generational Shenandoah, 7 GB | 4.08 | 409 / 671 | |
| **Parallel, 8 GB of eden (chosen)** | 3.75 | 386 / 609 | 57 ms in 30 s |

ZGC was chosen first, and was a loss on the full cluster: it marked for 1.7 cores, and it gets no huge pages unless the kernel allows them for shared memory.
With 31 replicas the Parallel collector pauses for 140 to 225 ms every 15 s, and during a fork at 24,000 a second once for 523 ms.

## Overload

With 4 replicas and the load on 6 cores, an offered 110,000 a second saved between 6,000 and 85,000 a second. The likely cycle: receipts take over 3 s, gateways
fail over, and their handshakes and duplicates slow the cluster further. The first three changes below were measured together.

- **A queue at the replica** holds what exceeds the limit on batched entries for up to 2 s. A refusal had paused its gateway for 200 to 300 ms.
- **The timeout follows the stream's latency,** up to the existing 9 s for one entry. A liar gains nothing beyond that bound.
- **Lookups share one sweep** over the heights, and one message for each stream in 200 ms instead of one for each block. They expired after 8 s while the lookup
  thread still worked on them; now they have 60 s, and the client's timeout counts from the last answer.
- **Request pacing.** Above a mean latency of 500 ms, a gateway leaves half of the excess between two requests, at most 120 ms. Fewer requests also put its entries
  in fewer blocks, so the responses fall too. A fixed delay would cost latency on an idle cluster.

| Case | Before | After |
|---|---|---|
| 110,000 a second offered on 6 cores: saved a second. The later commit also has ZGC and the cheaper queue. | 33,888 | 78,264 |
| Bursts of 1 s at 5 times 15,000 a second on 4 cores: refusals; p99 | 21,356; 1,608 ms | 0; 1,511 ms |
| Three leader crashes among 7 replicas: refusals; p99 | 2,120; 1,150 ms | 0; 870 ms |
| A fork of 40 s at 24,000 a second, 7 replicas on 10 cores: backlog cleared | 29.8 s | 25.4 s; 7.5 s at the last commit, on a less loaded machine |
| Pacing alone, 50,000 a second on 6 cores: p50 / p99 | 709 / 1,535 ms | 567 / 973 ms |
| Pacing alone, on 5 cores | 1,940 / 8,118 ms | 809 / 1,533 ms |

A lookup costs a replica about 7 µs, nearly half of it in the index. A sustained overload still draws refusals, about 700,000 in the first row on both sides.

**Transfers that took 10 s** had waited for the replica's expiry of 8 s. One cause was a replica that dropped receipts while it caught up. The code showed a second:
an entry that is sent again after a failover can find its number used by an uncommitted block, and nothing happened if that block was then abandoned. Such an entry is now
admitted again every 250 ms. Six leader crashes did not reproduce the delay, with or without that change, and it has no test of its own.

**18,000 connections for 4,000 gateways** need no leak. Each of the 961 load processes kept a unary connection for 60 s to every replica that it had
cross-checked, probed or read from, and 15 each explain the count. This is derived, not measured.

## What went wrong

- The event cursor first meant "start here" by a height without a hash. After one block it had a
  hash, and the feed would have delivered every older reversal. `start_height` is now explicit.
- A reversal proof first required the current receipt to be certified in a later epoch. A kept
  transfer below the old epoch's checkpoint has no such proof until the next checkpoint, so a final
  receipt now counts too.

## Not measured

The largest recovery run while this was written displaced 15,515 receipts of 1,000 gateways. The
client verifies the certificate and the proofs again for each displaced block, about 50 signatures,
on its worker threads.
