# The order of a backlog

## Problem

While 12 of 31 replicas were slow for 40 s, the backlog grew to 12 s of arrivals, but one transfer waited 60 s. A trace of another such run showed why:

- Replicas refused 50,000 to 200,000 entries a second, because a window grew until a refusal. Each refusal halved it, and it then grew by only a quarter in each round trip, for the rest of the stream.
- The timeouts moved most gateways again and again. A replica had up to 700 connections for 129 gateways, and about a tenth of the batched entries were repeats.
- Banks had equal turns, so the few gateways of other banks overtook a replica's own 129.
- Every origin got about the same share, whatever its backlog.
- A turn was one entry, so each gateway was in each block, and got each block's proofs.

## The bound

If each receipt went to the oldest waiting transfer, the longest wait would follow from the saved rate alone. The tables call that *in order*.

## Decisions

| Decision | Rejected, and why |
|---|---|
| A response has the stream's queued entries. The window shrinks while they exceed 32 and a quarter of those in flight. | A queue timeout of 6 s instead of 2 s: the runs below had it, but the manual promises a refusal after 2 s. Queuing the whole backlog at the replica: a failover would repeat it all. A window that follows the latency: a slow leader raises that too. |
| A request has its entries' wait. A gateway gets from half to four times the share of its bank's median gateway. | Strictly oldest first, or half of the turns by age: one false claim would take all of that. |
| Another bank's gateway gets the share of a local one, and its bank at most an equal share. So only the replica's own bank gains. | Shares by the number of gateways: a faulty bank can have 16,384. |
| A turn is a run of 24 entries. A bank's run continues with its next gateway. | |
| A gateway whose backlog has not shrunk for 3 s moves if half of the probed replicas report a much shorter one. This also ends a false claim of a queue. | Origins' shares that follow their backlog: an origin does not know the others', and the checks give equal shares anyway. |
| During a backlog, a replica that a gateway leaves keeps its entries while it delivers receipts. | |
| The long `degraded` mark counts from the start of a repeated slowness. A gateway with a backlog probes its own replica every second. | |
| A busy client adds a stream for each 2,048 waiting entries, and tolerates slower ones meanwhile. The latency of an idle stream decays to the median. | Limiting its entries in flight by its backlog's age: no gain in the model. |

**What a false claim gains.** A gateway gets at most eight times the share of the youngest of its bank. Another bank's gateways get less than before, but never less than half of what the median local gateway gets.
A replica that claims a queue holds a quiet client to 32 entries in flight, for about 7 s, until the comparison. During a backlog, it can delay an omitted entry by 3 s more.

## Measurements in a model

Seven real replicas on five shared cores showed the effect, a longest wait of 28.6 s against 17.3 s in order, but other work on the machine made such runs incomparable.
So a temporary model ran the real client and the real admission tables in simulated time, with 31 origins and a quarter of the gateways. Consensus was one server with fair queueing, pauses and the real rule for the origins' windows.
The server took 225,000 a second for 40 s, and then 480,000. Counts are scaled to 4,000 gateways. It has no cost for packets, handshakes or lookups.

| Slow quorum | Longest wait, s | In order, s | Repeats batched | Refusals, millions | New streams |
|---|---|---|---|---|---|
| Before; two seeds | 38.9, 36.8 | 15.5, 15.4 | 5.6%, 5.4% | 6.0, 6.2 | 34,000, 36,000 |
| After; two seeds | 20.8, 20.7 | 14.2, 14.3 | 1.7%, 1.5% | 0.3, 0.2 | 13,000, 12,000 |
| Without the report of the queue | 28.6 | 14.2 | 2.8% | 2.2 | 14,000 |
| With the old turns | 32.5 | 14.7 | 2.5% | 0.3 | 19,000 |

These pairs are from earlier states of the change, with one seed each. Equal settings differed by about 2 s between seeds.

| Change | Without it | With it |
|---|---|---|
| A replica that is left keeps its entries | 6.3% repeats | 2.0% |
| One comparison in 3 s instead of each second, and faster growth after a refusal | 28.7 s, 2,000 gateways on other replicas during the drain | 21.6 s, 1,000 |
| Earlier return, no failover to a degraded replica, and the time in the queue as part of the age | 21.4 s, 820 still away at the end | 19.2 s, 230 |
| Restart of all replicas with 32 busy gateways: everything | 24.1 s, and 14.6 s in order | 18.9 s, and 14.1 s |
| The same: an entry is spread for eight attempts instead of three during a backlog | 21.0 s | 19.1 s |
| The same: the decay of an idle stream's latency | 18.8 s | 19.1 s |

The decay has no gain there. It stays because of a trace: 30 s after a fork, one near replica got 400 entries a second from the busy gateways, and others 20,000 to 30,000.

## Measurements on 31 machines

One run each, with other changes to the replicas in between, so no row isolates this one.

| | Before | First version (`90725dec`) |
|---|---|---|
| `slow-quorum`: refusals a second | 50,000 to 200,000 | Under 400 after the first 8 s |
| TCP packets a second on each machine in its drain | 15,400 | 4,400 |
| Its longest wait, s | 60, in an earlier run | 18.8, with a p99 of 7.1, but at 280,000 a second |
| Restart of all: stall and longest wait, s | 8.8 and 16.2 | 9.4 and 20.4 |

The second version ran only on hosts that were about 1.3 times slower, and whose processors were full. In `slow-quorum` they saved 175,000 a second, so the wait in order was about 18 s.
The p99 was 24.1 s and the longest wait 38.4 s, in the one bank whose replica fell behind afterwards. The other banks' p99 was 17.5 to 25.6 s. Seven seconds after the slowness, 29 origins each sent about 12,000 a second.
After a fork with a stall of 13.7 s, the p99 of the busy banks' machines was 17.1 to 18.0 s. That drain was limited by the leader: 500,000 acknowledged entries waited in the pools.

## Wrong guesses

- More streams for a busy client first made the restart worse. Only the fastest streams had a latency, so the others looked late and were suspended, and the clients that lost most fell behind.
- A backlog first meant an old entry. One omitted entry then switched off the comparison that should leave its replica. Now an entry must have waited for the window.
- Removing the slow growth after a refusal let a replica keep a client by refusing one entry of each request. It now lasts for 2 s.
- A bank's turn first ended with its first gateway's queue, which gave one long queue 24 times the share of many short ones.

## Not solved

- After a restart, the cold replicas save less than the load for about 10 s more, so even the wait in order exceeds the stall by 5 s in the model.
- The first windows after an outage are sent before any report. They fill a cold replica's queue for several seconds.
- A gateway leaves a replica that still delivers only when its backlog is a quarter and 1 s longer than the others'. That probably caused the 38.4 s above. An eighth gained 0.7 s in the model, which is within its noise, for 14% more streams.
- Two busy banks get equal shares, so the larger one finishes later.
