# The cost and the placement of small gateways

## Problem

At 300,000 transfers a second, each of 4,000 gateways sends 75. With seven slow machines, their gateways moved, the other uplinks reached 450 Mbit/s, and [the runs failed](growth-runs.md).
Receipts were suspected, at about 800 bytes a transfer. The client also took 69 µs for a transfer, and the replica's gateway threads 28 µs for each of its own.

## Bytes

A stream gets one message for each block, which has about four of its receipts. The sizes are computed for 21 signers and a block of 15,000 entries.

| Part of a message | Bytes | For a transfer |
|---|---|---|
| Commit certificate and header | 1,750 | 440 |
| Final proof of an earlier block | 1,750 to 2,500 | 440 to 620 |
| Results and their multiproof | 700 | 175 |
| For comparison: 30 copies of the entry | | 3,180 |

**Wrong guess:** receipts fill the uplink. Only a moved gateway's receipts leave the machine. In a run on 31 machines, receipts, feeds and all else added 10 to 60 Mbit/s to a replica's peer traffic of up to 435.
The copies of the entries decide, and so the number of gateways at a replica. None of these was built:

| Option | Saves of an uplink of 430 Mbit/s, by calculation | Why not |
|---|---|---|
| One final certificate for five blocks | 2% | Finality comes 100 to 200 ms later, and its p99 is near the target. |
| Requests 120 ms apart, so that they are in fewer blocks | 3% | 60 ms on average for the banks that already have the worst latency. |
| One connection, or one copy of a certificate, for all gateways of a process | 4%, and most system calls | Only the load generator has 129 gateways in a process. The gain would be the test's. |
| The slow replica stays the origin, and a fast one sends the receipts | 22% | The slow machine pauses, so its batches are late too. It would also keep the CPU cost of 30 copies, which it needs to catch up. |

## Placement

A replica took up to twice a bank's gateways, and clients moved only within 100 ms. Three slow replicas of one site thus doubled the traffic of the other three.

A replica that sends over 250 Mbit/s now has capacity for 1.4 banks, or for 1.1 equal shares of the reachable seats if that is more. Clients move up to 200 ms for free capacity, and stay if there is none.
So the healthy replicas take the gateways of about seven others, however many are `degraded`. A limit on the number of marks would have needed gossip, and faulty seats could have used it up.

In one run on 31 machines (`44c1f9f8`), six replicas had lost most of their gateways. The highest peer traffic was 435 Mbit/s, 1.4 times an equal share, and the run passed. Its hosts withheld less than those of the failed runs, so it does not measure the gain.

One transfer of that run took 9.8 s, which fits the 9 s after which an abandoned stream closes: each move had used the budget for resends. A group that has waited twice the next replica's latency now needs no budget.
A test reproduces that wait with mock replicas. The run's own cause is inferred.

Two feeds of that run were 3 and 4 s behind, on replicas that were marked. A feed now leaves at the mark, and returns only without it. That has only a test with mock replicas.

## CPU

Four replicas, 260 gateways at 75 a second, each transfer signed alone, on eight shared cores. The shares are of one profile each.

| The client and its sender | Before | After |
|---|---|---|
| µs for a transfer | 59 | 56 |
| Signing, in the native library | 34% | 36% |
| Sending: TLS and the kernel | 20% | 14% |
| Verifying receipts, and the callbacks | 13% | 13% |
| Reading sockets, and waiting | 9% | 13% |

A replica reads its sockets every 40 ms, so three requests waited there. A client with entries in flight now sends one request in that interval. With the default group limit, those three also share a signature.

That change alone, on `353aee8f`, in three alternating pairs:

| | Before | After |
|---|---|---|
| Client loops, µs for a transfer | 59, 57, 57 | 52, 47, 48 |
| A replica's gateway thread, µs for each of its own | 15.8, 15.2, 15.2 | 13.2, 11.9, 11.9 |
| p50, ms | 351, 312, 352 | 333, 381, 364 |
| p99, ms | 511, 457, 446 | 509, 527, 478 |

So it costs about 20 ms on average and 30 ms at p99, for gateways that send 25 to 1,000 a second. At the peak, a gateway sends 15.

**The rooflines are missed.** A signature is 19 µs of the client's time here, and the rest of the profile is flat. The replica still makes one write for each block and stream, and one read for each interval.

| Not built | Why |
|---|---|
| A signer with precomputed nonces in the load generator | It would save 0.17 cores on each machine, but the load would no longer use the library's signer. |
| Sending just before the replica's read, without added latency | The replica does not know how long a request has waited in its socket. |

## Memory

A histogram of that load had about 0.9 KB for each retained submission, with compressed pointers. The 3 to 4 KB that were reported earlier were not reproduced.
A receipt retained every node of its message's multiproof, which is twice its own path if it is alone, as at 15 transfers a second. It now keeps whichever is smaller: by calculation 420 bytes instead of 950, in a block of 3,000 entries.
