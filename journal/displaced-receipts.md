# Successors for millions of displaced receipts

**Problem.** After a fork of 60 s at 300,000 a second, 31 machines needed 122 s from the heal to replace 4.6 million displaced receipts. After [ten minutes](growth-runs.md#the-fork-of-ten-minutes) at 60,000, they replaced almost none in 95 s, and the backlog of new transfers never cleared.

A gateway signed each displaced payment again, 64 to 2,048 at a time, and the replica treated it as a repeat. Each gateway has a result or two in most blocks, and the gateways' windows were at different heights.
So each round of windows cost a pass over the whole fork. Once a pass took more than the 8 s after which an entry expires, nearly every block was read for lookups that had already been refused.

## Roofline

For the fork of ten minutes: 27 million entries in the winner, 10 million in the replay, and 14 million receipts over 17 replicas.

| Work | For each | For one replica |
|---|---|---|
| Decode and hash every block, once | 0.6 µs an entry | 22 core-seconds |
| Find an id in the payment index | 6 µs, measured | 5 core-seconds |
| A replayed receipt: content and results path | About 450 bytes, 14 hashes at the gateway | 260 MB |
| A kept receipt, alone in its block: also a header, a history path and a certificate | About 2,300 bytes; 1,150 with a shared certificate | 270 MB |

That is about 10 s on three threads, and 9 s of an uplink. Every further pass costs the first row again.

## Decisions

| Choice | Rejected, and why |
|---|---|
| The gateway sends only the ids, all at once, as `lookup_ids` on its submit stream. | A call of its own: a process's gateways share one connection with 128 calls, and it would need its own failover. |
| The ids wait without a timeout, and one sweep serves all streams. | One call for all gateways of a process: it helps only where they share a process. 240 separate gateways would make 240 passes. |
| By id. | All results of a gateway in a range of heights, without the index: a receipt can be of another gateway of the bank. |
| The sweep has its own threads, and pauses while the backlog drains. | The thread of the repeats: see below. |
| A stream with too much unread is passed, and served in a later pass. | Waiting for it: one caller could stop the sweep. |
| Each block proof omits the suffix that it shares with the previous one. | A new proof format: the gateway restores the bytes, so its verification is unchanged. |
| An id without a receipt is reported as missing, and the gateway then signs its entry. A replica that has yet to fetch its index or the block refuses instead. | Reporting those as missing too: see the last section. |

A false "missing" turns lookups into costly repeats, so the gateway looks them up again when it leaves that replica. The wait of a lookup no longer makes a gateway search for a faster replica, and each timeout of a lookup doubles the next.

## The two transfers without a receipt

They had executed, and their last refusal was `EXPIRED`. By the code, no receipt is lost: the gateway sends an expired entry again until a replica answers, which `SuccessorLookupTest` checks.
But the resent entry is a repeat, and waited in the same sweep as its bank's displaced payments, at the highest height. It expired again before the sweep arrived, and each failover began anew.
The run's records were not kept, so this cause is inferred. Repeats now have that thread to themselves, and it reads no block for an expired one.

## The backlog of busy gateways

In `growth-fork.json`, the small banks were clear 7 to 12 s after writes resumed. The busy gateways' 5.9 million pending transfers did not shrink for 25 s, while most machines had idle cores and the core threads were 30% busy.

A busy gateway has a stream for each 750 entries a second, and a window of 1,024 that grows only while the latency is steady. That is 1.4 s of its rate, and the latency was about 1.3 s.
Two profiled replicas released their feeds after 5 and 10 s, so they had no queue, and uplinks rose to 300 to 530 Mbit/s. No window was recorded, so this too is inferred.

The first remedy gave the windows 2.7 s of the rate, divided among the ready streams, and let each request say that a backlog remains. **The next run was worse: 92 s instead of 77.** It had other hosts, and showed:

| Seconds after writes resumed | Saved a second, by 27 of 31 shards | Cause | Change, not yet timed |
|---|---|---|---|
| To 12 | 130,000 | Five of 17 replicas ended the replay 6 to 12 s late, so the quorum needed all others. Gateways timed out at the few near replicas, on which the larger windows had piled up. | A window is raised only to 2,048. A busy gateway waits up to 9 s at a replica that delivers its backlog. |
| To 30 | 420,000 | The twelfth-fastest replica, probably: five hosts withheld 2 to 4 cores. | |
| Later | 280,000 | The limit of the deferral. Gateway threads took up to 3.5 cores, and replicas marked themselves as degraded. | Feeds yield for three times the outage, up to 60 s. |

A run with the old windows also reached 400,000 to 450,000, so the gain of the larger ones is not shown. The target of 60 s needs 450,000 from the first second.

In `peak-fork.json`, 70% of the backlog was gone 5 s after writes resumed. The rest was mostly in the region with two replicas for six banks, and the last transfers older than 2 s ended 9 s later, while feeds and lookups left many machines one idle core.
Two late replicas each refused 32,000 held entries, because they were `SYNCING` for 50 ms after their replay. They now keep them.

**Wrong guess:** the windows of small gateways overflow the replicas' queues. With four replicas and 1,000 gateways, 616,000 transfers of a partition drained at 130,000 a second without a refusal.

## Measurements

Seconds from the resumption of writes until the last receipt is replaced. Four replicas and the load shared seven cores of a busy machine, and the new builds also have a few other changes.

| Fork | Displaced receipts | Resending | Lookups |
|---|---|---|---|
| 50 s at 20,000 a second, alternating | 0.5 million | 10.4, 9.6, 14.7 | 9.8, 7.2, 8.0 |
| 70 s at 20,000 | 0.7 million | 18.6 | 12.3 |
| 130 s at 15,000 | 1.0 million | 29.9 | 22.6 |
| 31 machines, 60 s at 60,000, other hosts | | 20.4 | 14.6 |
| 31 machines, 60 s at 300,000, other hosts | 4.6 and 4.4 million | 103 | 47, of which 30 are the pause |

One machine does not show the collapse: a pass there takes 2 s, and the load generator's loops, at 9 µs a receipt, use most of the time. The sweep's threads took 4 core-seconds for 350,000 receipts, 30 to 45% of it in the payment index.
**Left:** outlines for the replay's blocks, which would save most of the hashing. [A later entry](receipts-after-a-fork.md) looks the ids of a request up together.

Two changes in the gateway came from its profile, and were not timed apart. Each final proof made it check all its blocks, 16% of its loops' samples during a fork of 130 s. An epoch change sorted all open submissions, for 2 s of those loops just before the backlog.

## The fork of ten minutes, with lookups

One run on 31 machines, which **failed**. Writes resumed after 46 s, and 15 s later 2.5 of the 2.8 million pending transfers were saved. The rest shrank to 45,000 and then grew again.
At the end, 155 s after the heal, the checks of reversal proofs had 5.3 million violations instead of 14.4, and 171,000 new transfers had no receipt. Gateway threads, feeds included, took 2.1 to 3.8 of a replica's cores throughout, and at most about one was idle.

Three replicas on slow hosts had skipped to a checkpoint, without the index or the fork's blocks, and so reported ids as missing. The pending transfers grew without timeouts, and most in the regions of two of them.
The probable cause: a gateway that left such a replica without a fault kept thousands of "missing" payments as repeats, ahead of its new entries. Such a replica now refuses lookups, and a gateway repeats them whenever it leaves the stream. Neither change has run at that scale.
