# Catching up at 300,000 transfers a second

## Problem

At a852eaac, one of 31 replicas was still 400 blocks behind 15 s after a load of 300,000 a second. In the [first run with payment ids](growth-runs.md), the replica whose host withheld three cores
fell 1,500 blocks behind. Its counters showed why: it received 55 MB/s, of which 4 MB/s were the blocks that it needed next. The rest were new batches, which precede bulk data on every link. Its core was idle for most of the time.

Reading the code showed three more costs:

- A certified block was not taken from its held proposal at once. The download waited 250 ms, and asked a peer for a header that it had. Meanwhile the workers checked signatures for votes that nobody needed.
- New batches overflowed their quotas or expired before the replica reached them. One missing batch of forty costs a whole block.
- The cache of written blocks held four full blocks, so a fetched block was read from the disk again, and its batches were hashed on the core.

## Roofline

A replica that receives or executes `C` entries a second clears a backlog at `C` less the load. Certified execution and indexing take about 0.6 µs on the core, which gives 1.6 million a second.
A link of 1 Gbit/s carries 1.0 million single transfers. So 30 s of backlog at 300,000 a second need 13 s, if no byte arrives twice.

## Options

| Option | Verdict |
|---|---|
| Fetch only the missing batches of a block, ahead of new ones | Rejected by reasoning. A batch that still waits in its origin's queue arrives twice. So a replica with less than twice the load's capacity stays as far behind as that queue is long. |
| Fetch whole blocks ahead of new batches | Rejected by reasoning. The origins then drop batches, and the rest of their blocks arrive twice. |
| **A replica that is far behind asks for no new batches** | Chosen. Each byte is needed, arrives in order, and comes from the nearest peers. The peers send no more in total. |

The flag starts at 128 blocks and ends at 64. Ending it near the tip would need the last round of requests to be shorter than a distant peer's answer. With one threshold, each change of the flag would leave a new gap.

Below that, a certified block is assembled and executed at once. The old code cast a prepare vote after such an execution, when a block had been fetched. It no longer does.
If faulty seats complete a prepare certificate only at the replicas that skip, the others get it by gossip, within Δ.

## Measurements

Single runs on 16 cores of a shared machine, with `reference`. Other changes landed between them, so no row isolates one.

| Code | Replicas; load | Fault | Result |
|---|---|---|---|
| Immediate assembly | 4; 150,000 | One at 15% for 20 s | **Never caught up** in 12 s: it received 1 MB/s |
| The same | 7; 140,000 | One at 15% for 17 s | 275 blocks behind, current 10 s later |
| The same | 4; 150,000 | Restart, 722 blocks behind | 600,000 entries a second |
| The same | 7; 200,000 | Empty disk after 8 million entries | Current 8 s after its start, with its index 12 s later. The index arrived at 25 MB/s. |
| The flag, and faster execution | 7; 300,000 in groups of 48 | One at 25% for 22 s | 284 blocks behind, current 5 s later |
| The same | The same | Killed for 18 s | Active 13 s after its start, at 1.5 million entries a second. The p99 of all was 635 ms, and 606 before. |
| Windows that survive pauses | 7; 100,000 signed alone | One at 25% for 20 s | 204 blocks behind, current 5 s later |

One alternating comparison turned these changes and those of [the core thread](core-thread.md) off and on, three times each: 7 replicas on 32 cores, 200,000 transfers signed alone, and one replica at 25% for 20 s.
That overloaded the machine, and **all six runs failed**. It also predates a fix of the transport, which had held bulk data to a tenth of a link after a pause.

| | Off | On |
|---|---|---|
| Fetched after the limit ended, MB/s | Mostly 2 to 13 | Mostly 11 to 24, where the load is 21 |
| Blocks behind 20 s later | 469, 514, 562, and rising | 448, 433, 435, and level |
| p99, s | 21.8, 12.7, 11.5 | 9.0, 1.7, 5.1 |

On 31 machines, five replicas at 25% for 30 s were current about 25 s later. A replica whose host withheld half of its time still stayed 400 blocks behind, with a saturated core.
It now ignores acknowledgements, and any replica stops its checks at 8 blocks instead of 64. Neither was timed alone.

## Serving

When ten of 31 replicas restarted, each pulled up to 760 Mbit/s, and the p99 rose from 1.2 to 9.4 s. All 21 others were needed for every vote, also two whose hosts withheld over four cores, and those served blocks too.

A fixed budget for the node would be too high for such a machine and too low for the others. A delayed answer would hold the requester's next block until its timeout.
So a replica that leads, is slow, or sees commits lag refuses at once, except for one request a second from each peer, and requesters avoid slow peers. The lag of commits is the same signal at every voter.
It is ignored once commits have stopped, because the requester may be what the quorum lacks.

In the next run, a replica that was far behind received 85 MB/s and stored 35. Its 30 peers had about 110 MB queued for it, and each link carried 1 to 6 MB/s.
So the requests, of about 2.4 MB each, probably expired and were answered twice. Their total now follows the answers' latency, and a replica with a congested uplink refuses to serve.
A simulation of ten replicas behind one shared link needed 65 answers for 60 requests, and 68 before, so it does not reproduce the waste. **No run on machines has confirmed the changes of this section.**
On one machine, two of seven replicas restarted after 20 s under 120,000 a second. They were active 8 s later, and the p99 went from 737 to 909 ms (one run).

## Constants that were checked

| Constant | At 300,000 and 600,000 a second | Change |
|---|---|---|
| Window of 64 blocks | 3.2 s and 1.7 s, against a round trip of 0.3 s | None |
| 256 recent blocks | 13 s and 7 s. A batch that is later can be ordered again, and its entries are skipped. | None |
| A step of the committer, 65,536 entries | New batches of a large origin overflowed its delivery limit during one step | One block, outside a recovery |
| 32 MiB a second for each peer | 300,000 single transfers. A replica asks several peers. | None |
| Snapshot after 500 MB of log | Packed batches made that 11 million entries for a restart to execute | Also after 4 million entries |
| `snapshot_sync_distance`, 4,096 blocks | 205 s and 110 s. Blocks arrive faster than the index of their keys does after a jump. | None |

## Wrong guesses

- The slow replica was expected to lack CPU. With the process stopped for 85% of the time, the links were the limit: their windows collapsed, and in one run stayed near 1 MB/s for 12 s after the limit had ended.
- Taking a header from its proposal also removed, by accident, the 250 ms that a late batch had before its whole block was requested. A test now covers that wait.
- Fetching toward the newest prepare certificate would ask peers for blocks that they lack, and each miss sends later requests to distant peers. The lookahead uses the newest commit certificate.

## Changed checks

`LeaderChangeTest.votesForProposalsThatTheLeaderSendsOnlyToOthers` required prepare votes for blocks that had already committed. It now runs that phase, then stops two other seats, and requires the same number of votes,
which the quorum now needs, no timeout, and no fetched block in either phase. `CatchUpReadTest` has ten seeds instead of three: a replica that had been cut off took an old certificate as its target, and called itself active too early.

## A catch-up that takes only spare bandwidth

In [three runs on slow hosts](growth-runs.md#what-are-this-versions-figures), seven replicas fell behind and pulled 220 to 430 Mbit/s each, while the other uplinks dropped packets. Four causes were found:

1. **A busy holder was hardly limited.** One request a second from each of 24 holders, of two blocks each, is more than the chain.
2. **No signal saw a short queue.** A link counts as queued if six round trips in a row are long. In virtual time, a device with a queue of 20 ms dropped a tenth of its packets while 0 to 2 of 30 links said so. That loss then counted as random, and raised the parity.
3. **Slow answers came twice.** A block at the least rate takes 3.2 s, and its request expired after 2.1 s. A refusal waited behind those answers, and counted as a fast answer.
4. **One late link made every block incomplete,** because each has a batch of nearly every origin. The replica then fetched whole blocks, of which it held 97%.

| Change | Case, in virtual time | Before | After |
|---|---|---|---|
| A bulk rate that follows loss beside delay | 23 links with batches and 7 with blocks share 450 Mbit/s and a queue of 20 ms. Added p99 of batches, three seeds | 3,441, 5,475, 2,858 ms | 31, 30, 147 ms |
| | The same with a queue of 50 ms | 251, 254, 269 ms | 54, 53, 51 ms |
| | Blocks served in these six runs | 169 to 185 Mbit/s | 131 to 149 Mbit/s |
| A request may take half of its blocks' age | Three holders that send 5,000 to 20,000 entries a second. Fetched for each needed entry | 1.17 | 1.00 |
| Waiting for a block that is partly held | One origin's batches are 1 s late. Fetched for each committed entry | 0.99 | 0.16 |
| | The same with 58% of the entries 0.8 s late, where the next row does not apply | 0.84 | 0.40 |
| Fetching only the missing batches | That origin's batches, a thirteenth of all, never arrive | Every block whole, by its rule | Under 0.13 |

Three more changes were not measured alone. Old blocks go to idle holders first, so that the nearest four do not serve a region. Requests stay 32 full blocks ahead of execution.
A backlog on the links no longer holds back the blocks from the time without new batches.

One run of `growth.json` on 31 machines, at `44c1f9f8`, had all but the last row and the last of these. It saved the whole load with 0.8 cores withheld on average, which is less than in the failed runs.
Three replicas with 1.9 to 4.4 cores withheld fell 290 to 710 blocks behind, received 1.02, 1.13 and 1.22 times the bytes of another replica, and were current 10 s after the load at most. The p99 was 1.2 s, and one transfer took 9.8 s.

On one idle machine with 32 cores, 10 replicas carried 130,000 a second in groups, on `reference` with uplinks of 110 Mbit/s. Three were killed for 7 s. The commits ran alternately, and differ in other changes too.

| Three runs each | `3d06195e` | `1b138cd2` |
|---|---|---|
| p50 in the 21 s after the restart, ms | 705, 672, 733 | 586, 713, 545 |
| p99 in that time, ms | 1,647, 1,663, 1,876 | 1,376, **2,277**, 1,303 |
| p99 while they were down, ms | 700, 623, 664 | 815, **2,245**, 741 |
| Until all three voted, s | 19.4, 18.3, 17.0 | **26.2**, 17.5, 18.1 |
| Cores of a replica's peer thread | 0.154, 0.159, 0.161 | 0.145, 0.141, 0.139 |

So the gain in latency is not established there. The leader changed during the outage in the last two runs of the new commit, and in none of the old one; the cause was not examined. This emulated uplink queues 100 ms, which the older signal already sees.

**Why a replica without signature checks falls behind.** With 5 of 8 cores withheld, one executed about half of the load while 2.5 cores were idle, and 1.15 million entries a second with 2 withheld after the load had ended.
So the limit is probably its core thread, which runs only while its own virtual processor does. Another stalled with 0.5 cores withheld, between 60 and 200 blocks behind, while it received twice the chain's rate. That led to cause 4, whose fix no run on machines has confirmed.

| Option | Verdict |
|---|---|
| Keep pushing batches, with the log as the buffer | Rejected by reasoning. It takes the chain's full rate at the priority of batches, which 24 origins could not spare. |
| Content without signatures | Rejected by reasoning. The backfill then fetches each block a second time. |
| Raise the rate by 6% in 200 ms, and by 20% after 3 s | It overflowed the queue every 4.5 s. The rate now rises by 1.5% up to that of the last congestion. |
| A token bucket of 2 MiB, so that a voter gets one block at once | Seven links then sent bursts beyond each new limit. That was not measured alone. Only the first 2 MiB after a pause are exempt. |
| Take the blocks' age from the replica's clock | The simulator's clocks differ by up to an hour, and the age was negative. The newest certified block gives it. |

The least rate is 512 KiB a second for each holder and bank, so full uplinks still give a replica about 0.4 of the chain. Beside less than 4 MiB a second of own batches, only the older limit applies.

## A small committee

In [a run of 30 minutes](growth-runs.md) with four replicas, one fell behind while its host withheld three cores. For the next 140 s it gained 5 blocks a second, where the chain grew by about 22, and it had three idle cores.
The other three were needed for every quorum, so all probably counted as busy. One request a second from each is 49,000 entries, which matches that rate. The limit had been chosen for 30 holders.
It now divides 30 requests a second among the holders. Only tests show that; the run was not repeated with four replicas.

## The rules with their constants

The manual summarizes these rules of 0.4.0.

A replica that is slower than a quorum skips the signature checks and lookups of a block that a prepare or commit certificate covers. It assembles the block from the proposal and its batches, executes it by the
recorded outcomes, and may sign `COMMIT`, but never `PREPARE`. If it holds half of a block, and at least 1,024 entries, it fetches only the missing batches. It fetches any other block whole, but waits until 5Δ after the proposal if it holds 4,096 entries and commits continue.

| Committed blocks left to execute | What the replica does |
|---|---|
| Up to 64 | Votes, and fetches single batches. Over 8, it checks no batch. |
| Over 64 | Casts no vote. It moves each new committed block from its pool to its log. |
| Over 128, until 64 | Its heartbeats say that it is **far behind**. Origins send it no batches, so that its links carry only the blocks that it needs next. It fetches those from all seats that are neither far behind nor slow, about 32 full blocks ahead of their execution, and ignores acknowledgements. Afterwards its peers repeat their uncommitted batches and acknowledgements. |
| Over `snapshot_sync_distance` | Takes a checkpoint's state. |

A replica that leads, is slow, or has 2.5Δ of uncommitted blocks answers a few requests for whole blocks from each peer, and refuses the others. All holders together answer 30 a second, so each of 30 answers one. That ends after 5Δ without a commit, because the quorum may need that peer. A replica also refuses while its earlier answers need over Δ at the rate that its uplink leaves.
