# The fixed cost of a replica, and slow leaders

## Problem

An idle replica of 31 sent 3,700 messages and 4,500 datagrams a second, and used 0.46 cores. Each block caused four votes, each with its own sync and packet to every peer.
Heartbeats, repeats, acknowledgements and pings had timers of their own. Only batches, `PREPARE` and `COMMIT` are urgent, which is 65 writes a second for each link: 1,950 in all.

## Changes

- `ATTEST` and `CONFIRM` wait up to 30 ms for the sync of another vote, if a block is uncommitted.
- A heartbeat leaves with any broadcast that is 13 ms after the last heartbeat, and alone only after 40 ms.
- An acknowledgement, a single repeat and the ping for a lost tail wait longer than the batch interval, so they join another packet.

On 31 machines, one replica made 4,400 socket writes a second at 230,000 transfers before, and one made 3,400 at 280,000 afterwards, when it also served four lagging peers.
The changes were not measured one by one. The datagrams hardly fell, because bytes decide their number: a link carries 29 kB/s of acknowledged digests, 21 kB/s of gossiped certificates and 13 kB/s of votes, and a lossy link repeats them.

| Not done | Reason |
|---|---|
| Attesting every third block | It adds up to 100 ms to finality, which was at its target. Sharing the sync saves most of the cost. |
| Gossiping a certificate only to peers that lack it | A status with the commit certificate is what makes two branches meet, and the simulator checks that. Omitting only the checkpoint's saves under 1% of the bytes at 300,000 a second. |
| Verifying no vote beyond a quorum | `VoteTally` did that already. |

## One machine

With ten replicas on one machine, each needed about 14 s of the optimizing compiler in its first minute, spread evenly over Netty, the JDK and this code. With 31 on 16 cores at 12,000 a second,
the compilers took 0.16 of the 0.47 cores of a replica, and the core thread 0.21: signatures 0.03, sockets and their emulation 0.05, acknowledged digests 0.02, and votes 0.01.
That run was saturated, with a p99 of 6 s. `peak.json` on 32 idle cores has not been run since these changes. The next attempts are longer intervals, and no optimizing compiler outside the hot packages.

## Slow leaders

A leader whose host withholds processor time stays inside the deadline, and delays everybody. Only the leader can tell that from a slow network, so it declines by itself.

| Signal | Verdict |
|---|---|
| The round trips to its peers | An attack on its links would move the lead. Three pings also take 1.5 s. |
| The time of its last late check, for each origin | A slow replica finishes few tasks, so the signal was absent for most of the time. |
| **Gaps of over 60 ms in its core, and most origins having a batch that a quorum has checked and it has not** | Chosen. Faulty origins are too few to cause the second. |

An absolute threshold would make every leader decline on a shared machine. So heartbeats report slowness at a lower threshold, and a replica declines only while most seats report none.
In `LeaderChangeTest`, a leader that runs a quarter of the time, or checks too slowly, is replaced within 2.5 s, and stays if all replicas pause alike.

In `growth.json` on 31 machines, the lead passed over three slow replicas and a distant one in the first 20 s, and then stayed. In a run that collapsed, it changed seven times in 35 s, at about 0.5 s each.
Requiring a quorum of prompt seats would prevent that, but would keep a hopeless leader beside five limited and six slow machines. The successor is the next seat of the schedule, and a distant one leads for 10 s.

## Where the fixed cost goes

31 nodes ran in one JVM on six cores, with the emulated network, 3,000 transfers a second and all intervals doubled. Each core thread, which also ran the sockets, took 0.12 cores.

| Work | Share |
|---|---|
| Packets: 1,360 writes a second, their encryption, their reception and the emulation | About 45% |
| Acknowledged digests | 9% |
| Votes, two thirds of it their signatures | 9% |
| The tasks after each event, and the blocks | 14% |
| Decoding; of that, certificates in gossip | 5%; 0.5% |
| Handling gossip | 0.5% |

With one lookup for each acknowledgement, their share was 5.4%, 3.9% and 3.9%, against 9.1%, 8.5% and 8.5% in alternating runs. The machine was too busy to compare the totals.
**Wrong guess:** the certificates in gossip are a large part. Apart from their packets they take 1%, so they were left. The cost follows the number of writes, which is about five for each block and link.
`peak.json` on one machine was not run again.
