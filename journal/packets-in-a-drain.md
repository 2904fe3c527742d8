# What the packets of a drain carry

## Problem

At `79ac4238`, the backlog of `slow-quorum` drained at 414,000 a second with 1.6 idle cores. The test network's tunnel has one thread, and was 93% busy on every machine. So the limit is about 55,000 packets a second each way, and not the replica's processor time.

| Packets a second from a machine, one run | Steady, 300,000 | Drain, 414,000 |
|---|---|---|
| 30 copies of the committed entries | 21,400 | 29,600 |
| Batches beyond those | 600 | 4,000 |
| Votes, heartbeats, gossip, parity and partly filled packets | 4,900 | 5,100 |
| Retransmissions | 1 | 670 |
| TCP, for gateways that had moved | 1,200 | 15,400 |

A rate of 500,000 needs 41,000 between replicas. The large parts are so the repeated batches and the moved gateways, each of which gets about 4 KB of certificates for every block that has one of its entries.

At `90725dec`, with backpressure instead of refusals and a gateway's entries in runs, TCP took 4,400 packets a second in one drain at 370,000.

## The links

30 links of one node ran in virtual time on `reference`, with the measured rates of votes, heartbeats and gossip. At 300,000 a second they sent 25,700 to 26,900 packets, as the machines did.
At 518,000, a link without loss sent 1,330 packets a second for 1,282 full ones. So packing can gain under 4%.

| A parity group of up to 64 segments instead of 48, below 0.7% of loss | Before | After |
|---|---|---|
| Packets a second at 518,000, from us-east | 41,351 | 41,139 |
| From Asia | 42,867 | 42,497 |

A batch has about 50 segments at that rate, so it had a second group. The added delay of batches stayed at 23 ms at p99. At 300,000 nothing changes.

| Not built | Gain in packets at 500,000, by calculation | Cost |
|---|---|---|
| The certificates of finality and of the checkpoint in every fourth status only | 0.6% | Slower repair of finality |
| A repeat of the control lane waits for a packet with room | 0.6% | Up to 30 ms more after a lost vote |
| A short first segment, which fills a heartbeat's packet | 0.5% | A change of the format |
| One certificate for the final proofs of 200 ms | 30% of a moved gateway's | 100 ms of finality on average |

## After a pause

**Wrong guess:** the windows reopen slowly. In the same simulation, twelve peers ran for 40 of each 100 ms, for 12 s.

- At 1.2 and at 2.8 MB/s on each link, no window shrank, and the delay was normal in the first second afterwards.
- A paused sender that was offered 2.8 MB/s for each link had 77 MB queued, and shrank 12 to 31 windows a second. Its queue was empty within 3 s after the last pause.

On the machines, the rate was at the tunnel's limit 3 s after the pauses had ended. Nothing was changed.

At `90725dec`, three lagging replicas fetched only 3 to 15 MB/s for 5 to 10 s after the pauses. The two whose links were examined had windows of about 1 MB, so those were not the cause.
The 19 origins each sent about 50 MB/s of batches, and their bulk rate left about 1 MB/s for a peer. The replicas that had been paused served almost nothing for 5 s, and then 7 MB/s each at once. Requesters avoid a peer that reports itself slow, which probably explains that wait.

## After a restart

In the first two seconds after all 31 had restarted, the peer threads took about 100 µs for each packet that they sent or received, and then sockets overflowed. The JDK uses the processor's AES instructions only in optimized code, and that compiler was busy.
On one machine, a packet's encryption took 90 µs without that compiler, and 1 µs with it.

A node with four cores or more now encrypts 40,000 packets while it loads its state, for about 0.2 s of one thread. In a new JVM with an idle compiler, the next 2,000 packets then took 1.6, 2.4 and 2.5 µs each, against 22.7, 21.3 and 26.3 in alternating runs.
The gain in a restart of 31 machines was not measured by itself.
