# Gateway placement and the drain of a backlog

## Problem

With [the first changes](backlog.md), the backlog of a 60 s fork at 60,000 transfers a second cleared 14 to 16 s after writes resumed. The target is 10 s after the heal.

## The bound

The backlog is cleared when no transfer is older than 2 s. If writes resume at `R`, clearing at `T` needs `60,000 × (T − 2) / (T − R)` transfers a second.
For `T` = 10 s that is 80,000 at `R` = 4 s, 96,000 at 5 s, and 145,000 at 6.7 s.

A replica spends about 14 µs on a transfer: 8.5 on the signature, 2.5 on execution and 3 on the network. The gateways and the tunnels leave it about 2.8 of the 6 cores, so the bound is about 200,000 a second.
The replica that serves a transfer also sends about 5 kB for it. One that serves six banks saturates its uplink, at about 100 MB/s, well below that bound.

## Causes and decisions

| Cause | Change | Rejected, and why |
|---|---|---|
| A site's last replica served six banks and refused 370,000 entries. After 9 s of refusals its gateways left at once, which was the unexplained stall. | A replica marks other banks' streams beyond twice the median bank's gateways `over_capacity`. They move to a replica within 100 ms that has capacity, already during the epoch change. | Counting in the clients: they share probes and choose alike. A redirect that refuses entries: a gateway with nowhere to go loses its service. |
| The admission limit took 4 to 5 s to grow from 3,400 to 16,000. | A backlog has its own limit of 24,576, paced by the transport's window. | |
| The gateways audited old receipts, on over a core of each machine, while their backlog waited. | The audit, the lookups and the return home follow the backlog, after 15 to 30 s at the latest. | |
| The first batches were disseminated only after the replay. | The first 512 held entries are batched once the replay is derived. | Batching all held entries: their verification delays the replicas that are still replaying. |
| Netty runs queued tasks for up to 1 s before it polls. Lookups stalled the intake for 1.3 to 2 s. | Lookup work continues after a poll. | |
| On a far link, new receipts waited behind thousands of looked-up ones. | New receipts are sent first. | |
| Each feed scanned the same blocks and built the same trees, and sent about 153 MB. | Feeds share scanned blocks and trees, and take turns of 20 ms. Events share their paths, which saves 37% in blocks of 1,500 entries. | Moving feeds to other sites: TCP carries too little on those links. |
| When all replicas of a site withheld batches, its gateways tried each in turn: their p99 was 12.7 s. | The latency comparison samples two distances. After a failover without a receipt, the client tries another distance. | |

## What a faulty replica can do with the new values

| Claim | Effect |
|---|---|
| `over_capacity` | The gateway leaves, as it would after silence. It suspends that replica. Without the suspension, two faulty replicas passed a test's client back and forth and restarted its timeouts. |
| Not `at_capacity` | It attracts near gateways, as it could before. They leave after 1.2 to 3 s without a receipt. |
| A low latency | It takes two replicas, and a gateway that has waited 1.2 s. The gateway loses another 1.2 s and then prefers another distance. |
| Faulty banks open streams until every near replica is at capacity | Gateways stay at the nearest replica, which is the earlier placement. A bank's own gateways are never marked. |

## Measurements

31 machines, 14 flooding, one run for each row, in seconds from the heal. Each row includes the rows above it, and the transport and the recovery changed in between, so **no row isolates one change**. The time from the resumption to the clearing is the fairest figure.

| Added | Profile | Writes resume | Backlog cleared | Longest wait | Receipts replaced | Feeds current |
|---|---|---|---|---|---|---|
| Nothing | `reference` | 7.5 | 23.9 | 13.8 | | |
| Capacity, shared paths and scans; feeds of all 31 banks from here on | `reference` | 7.2 | 19.8 | 14.7 | 28.4 | Not by the end |
| The backlog's limit, the deferred audit | `reference` | 5.1 | 22.2 | 12.0 | 23.3 | 30 banks after 32.7, one not by the end |
| Early batches | `reference` | 4.1 | 14.8 | 10.6 | 21.6 | 32.4 |
| The poll between lookups, new receipts first, the feeds' turns, fewer copies of batches | `heavy-loss` | 4.8 | 9.4 | 8.6 | 18.3 | 33.1 |
| The same | `reference` | 4.8 | 11.2 | 9.2 | 18.2 | 33.3 |

Capacity removed the 370,000 refusals. With the backlog's limit, four sites drained 165,000 a second and were clear after 7 to 10 s; the lookups' stalls caused the rest of that row's 22.2 s.

On `reference`, four sites were clear after about 10 s, and the site with one replica after 11.2 s.
On `heavy-loss`, 25 banks' feeds were current within 30 s. The other six all read from one replica, the last of its site, at about 180,000 events a second in total. Feeds do not move by capacity.
The change for a faulty site has only unit tests.

## Wrong guesses

- Placement seemed to be the whole problem. It gained about 4 s; the rest was work that could wait, and queues without priorities.
- Turns of one batch seemed fair among feeds. A feed that is reversing has small batches, and never caught up with the others.
