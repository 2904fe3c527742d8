# Threads and flushing in the node

## Problem

At 60,000 transfers a second, each of 31 replicas sends and receives about 3,000 batches and 2,500 votes a second. With the whole
consortium on one 32-core machine, a replica has about 12 µs of CPU for each transfer. Measurements of the libraries put one flushed
200-byte TLS message at 18 µs when threads sleep between messages, 12 µs when they never sleep, and 1.5 µs at 16 messages for each flush. So
wake-ups and system calls matter more than bytes. A bank's own 8-core machine has the opposite need: signature checks must spread over cores.

## Design

- **One core loop** runs the replica. With `worker_threads = 0` it also runs the sockets, TLS, decoding and signature checks, so a message crosses no thread.
  With workers, those run on the connection's loop, and a list of decoded messages crosses to the core once for each round. The code is the same.
- **One flush for each iteration.** The core encodes a broadcast once and stages frames. After `Replica.runTasks`, each connection gets one write.
- **Rounds.** A loop decodes at most 128 KiB of frames, checks all their batches in one call (the fixed-key verifier is fastest from 16 signatures on), and polls
  its sockets again. The next round is a scheduled task, not an executed one: Netty 4.2 runs executed tasks for up to a second before it polls.
- **Fairness** is start-time fair queuing by bytes, and a connection stops being read when its queue is full. A fixed CPU budget for each peer was rejected without
  building it, because an honest bank can carry a third of the load, or serve a catch-up.
- **Timers** fire on whole milliseconds of the monotonic clock, so delayed frames and replica deadlines share wake-ups.
- **fsync** has its own thread, and state hashing and disk reads have a small pool.
- **Any failure is a crash.** After an I/O error or an unexpected exception, the replica and its stores are discarded and loaded again. Recovery from a crash is the path that is tested.

## Measurements

All of these ran on a 32-core machine that other work kept at a load average of 45 to 100. **They are single runs, and they do not rank the options.**

`TransportBenchmark`: 31 transports in one process on 8 cores at idle priority, 5,400 frames a second for each, link delays of 5 to 150 ms, no replica.
CPU covers sender and receiver.

| Configuration | CPU µs for each frame | Frames for each write | Frames for each round |
|---|---|---|---|
| 0 workers, first version | 40.4 | 1.02 | 3.2 |
| The same, leak detection off, under a profiler | 36.7 | 1.05 | 5.0 |
| The same, 10 s of warm-up instead of 25 s | 26.1 | 1.38 | 18.2 |
| 0 workers, heap of frames (below) | 26.7 | 1.24 | 12.5 |
| The same, leak detection off | 20.6 | 1.51 | 20.3 |
| The same, Reno instead of BBR | 33.8 | 1.06 | 5.2 |
| 1 worker, heap of frames | 26.6 | 1.14 | 13.1 |

The cost follows the number of frames in a round, which the competing load set, and not the configuration: a loop that gets the CPU less often does more for each wake-up.
At 21 to 40 µs for each frame, the transport takes 1.9 to 3.6 µs of the 12 µs for each transfer. In the first run, 46% of the loops' time was in the kernel.

Four replica processes at 40,000 transfers a second, with the fixed-key verifier and the reference WAN, used 25.2 µs of CPU for each transfer and replica with 0 workers,
and 26.5 µs with 3. Those runs had 14 s of warm-up and 12 s of measurement. Throughput at saturation, where workers should win, is not measured.

## Wrong guesses

- Flushing once for each iteration was expected to merge many frames. At this rate it merges almost none, because one link carries a frame only every 5 ms. The number of writes is
  the number of messages, so the lever is `batch_interval_ms` and `block_interval_ms`.
- The heap of delayed frames first held connections, and its comparator read each one's queue. That comparator had 29% of the Java samples in a profile. The heap now holds each
  connection's first frame. The noise above hides the gain.

Without workers, the loop now defers its signature checks and its polls; [the roofline](roofline.md#the-second-pass) has the gains.

## Waiting for a processor

On 31 machines at 300,000 transfers a second, the core thread ran for 0.42 of the time and waited in the run queue for 0.31, although 1.9 cores were idle on average. The workers wake in bursts.
The JVM ignores thread priorities on Linux, so a node on its own machine had none.

Four replicas with four workers each ran on six cores at 65,000 a second, and the settings changed every 2 s within one run. The figures are the waits in cores, summed over the replicas, in two rounds.

| Setting | Core threads | Peer threads | Workers |
|---|---|---|---|
| None | 0.57, 0.62 | 0.59, 0.62 | 0.43, 0.47 |
| Workers at nice 5 | 0.64, 0.60 | 0.70, 0.63 | 1.14, 1.06 |
| Workers at nice 10 | 0.49, 0.48 | 0.54, 0.53 | 0.92, 0.59 |
| The same with `SCHED_BATCH` | 0.55, 0.49 | 0.65, 0.53 | 1.54, 1.30 |
| Workers with `SCHED_IDLE` | 0.28, 0.24 | 0.36, 0.32 | 1.47, 1.16 |
| A slice of 0.3 ms for the core, peer and sync threads | 0.50, 0.37 | 0.33, 0.24 | 0.93, 0.61 |
| **That slice, and workers at nice 5** | 0.38, 0.30 | 0.24, 0.18 | 1.08, 0.69 |

In the third round the cluster fell behind under `SCHED_IDLE`, whose workers then waited for 12 cores, and did not recover during the settings that followed. That policy was rejected.
**In a second run, on cores that other work saturated, no setting shortened the core's wait.** The slice needs Linux 6.12.

**Wrong guess:** a low priority of the workers suffices. It helps only a replica that lacks processor time. One of four ran on a core that a real-time task took for 55% or 72% of the time, at 40,000 a second:

| Mean time from a proposal to the last commit, ms; alternating | Without | Workers at nice 5 |
|---|---|---|
| 55% | 338, 324 | 294, 284 |
| 72% | 3,446, 4,742 | 3,087, 1,109 |

On 31 machines, two pairs of runs with nice 5 alone disagreed: a p99 of 1,171 and 7,860 ms with it, and 1,997 and 2,384 without. Its cost is that other processes delay the checks, and so the acknowledgements.

## Not tried

- BBR on a real lossy link. Its periodic minimum-RTT probe shrinks the window to four packets, which may delay votes on a long path.

## All threads of a node

As of 0.4.0.

| Thread | Count | Work |
|---|---|---|
| `zinnia-core` | 1 | `Replica`: messages, timers and execution. |
| `zinnia-worker` | `worker_threads` | The signature checks and index lookups of batches, which wait in the core's `SignatureQueue`. With 0, the core does this. |
| `zinnia-hash` | 2, or as many as workers | Share the results tree of a block with the core. A voter's tree is hashed from the proposed outcomes while the core executes. |
| `zinnia-peer` | A quarter as many | Peer sockets, encryption and decoding. With 0, the core does this. |
| `zinnia-sync` | 1 | Encodes the queued blocks and syncs the log, then the signer state, and then signs the waiting votes. One sync is outstanding, and the next covers all writes since. |
| `zinnia-background` | 2 or more | State hashing, and the checks of fetched blocks. |
| `zinnia-recovery` | 2 | Executes and indexes the branches of a fork while they arrive. |
| `zinnia-gateway` | 1 | The client library's submit connections, batching, pending entries and receipts. |
| `zinnia-gateway-admission` | Half as many as workers | Check the signatures of submitted groups, and look their ids up in the index. |
| `zinnia-gateway-io` | 1 | Accepts gateway connections, and runs the gRPC server for all other calls. |
| `zinnia-gateway-sweep` | Half as many as workers, 2 to 4 | The [successors of displaced receipts](displaced-receipts.md). |
| `zinnia-gateway-lookup`, `-archive`, `-query`, `-events` | 1, 1, 4, 2 to 8 | Receipts from disk and from the archive, reads, and event feeds. |
| `storage-log`, `-table`, `-merge`, `-snapshot` | 1 each | Log writes, index tables, their merges, and snapshots. |
| `storage-payment-table`, `-merge` | 3, 1 | Save the newest keys of the payment index; merge its runs, and fill its gaps from blocks. |
| `storage-prefetch` | 2 | Reads blocks ahead of a rollback, a catch-up or a replay. |
| `zinnia-maintenance` | 3 | Verifier tables, the warm-up for a recovery, free disk space and the console's samples. |
| `zinnia-peer-read` | 8 | Reads of the disk and the archive for peers. |
| `zinnia-archive` | 0 or 1 | Moves old files to the archive. |
| `storage-archive-read` | Virtual | Reads from an object store for a thread that must not wait. |
| `zinnia-operator-io`, `-operator` | 1, and 1 for each request | The operator API. |
| `zinnia-log` | 1 | Writes the queued lines to standard error. |
| `zinnia-timeline`, `-incident`, `-dial`, `-preload` | A few | Incident records, name resolution, and loading libraries at the start. |
