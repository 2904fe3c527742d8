# Hiding packet loss from the vote

**Problem.** Even at 5,000 transfers a second, loss cost 125 ms at p99. At peak a link carries about 170 packets a second. At 0.1% loss it then
stalls for a round trip every 6 s, and at 0.5% about once a second. A block holds a batch of nearly every origin, and blocks execute in order, so a voter waits if
**any** of its 30 links is stalled. By that estimate a replica in Asia or South America, with 24 lossy links, waits most of the time. A quorum needs two of them.

| Option | Verdict |
|---|---|
| Several connections for each link | Not built. The lost batch itself still holds back its block and all later ones. |
| Ask the leader at once, instead of after 125 ms | Not built. The leader is as far away as the origin, and its uplink would carry every copy. |
| A neighbor forwards all batches of the lossy origins | Not built. It doubles the batch messages of twelve replicas. |
| Ask the three nearest peers for the batches that a proposal names | Chosen. Their links lose other packets, and they are 20 ms away. |

Replicas do not know their regions, so each pings one peer in every gossip interval. A peer that answers pings and withholds batches only
removes the gain: the requests to the leader follow as before.

A trace of every proposal on one machine, at 40,000 to 60,000 a second, confirmed the estimate. The **median** block waits for a batch at the replicas in Asia and South America,
and the fetch limits that wait to 27 to 43 ms, where a retransmission takes 120 to 300 ms. In the other regions the median wait is 1 ms.

**Wrong guess.** The first version asked for up to 62 missing batches. A replica that is short of CPU also sees proposals overtake batches, and three
copies of each only add to its backlog. It now waits while more batches are missing than a quorum has seats, or than 16 in a small committee.

**Not hidden.** A loss between an origin and the leader, and a lost proposal, still cost their round trip.

**Not measured.** No pair of runs differs only in this change, so its own gain in latency is not known.
