# Limits that follow an origin's throughput

## Problem

Two banks send 85% of the load, through 13 replicas. Three constants capped an origin near 50,000 entries a second, and [all heavy origins](heavy-origins.md) shared 55,000.
In the simulator (31 seats, `reference`, groups of 16, unlimited machines) that load committed 140,000 of 300,000 a second.
The same constants keep ten faulty origins from filling the committee with junk, and held a correct large bank to 4,600 a second under that attack.

## Options

| Option | Result |
|---|---|
| One configured capacity, ten times the constants | Not built. The busy origins need more than ten faulty uplinks can send, so junk would have no limit. |
| That capacity, with skipped entries weighing five times as much | Not built. A skip is known only at the commit, so junk gets a burst, and its debt then stops the correct heavy origins. |
| **Each limit grows with what the origin executed in the last 5Δ** | Chosen. Junk earns nothing and keeps the old limits. By Little's law a correct origin is unlimited while its batches commit within 5Δ, and can double its rate in about half a second. |

Queues and budgets now count a *cost* of 0.4 for an entry and 0.6 for a signature, which is the ratio of both their bytes and their CPU time.
The block limit and the share that a leader owes still count entries: a proposal shows no signatures, and execution does not depend on them.

## Results

Simulated, one run each. Latency is from the batch to its commit at the origin. The three limits were changed together; earlier trials had shown that raising any two leaves an origin at 71,000 a second.

| 300,000 offered, concentrated | Committed a second | p50 / p99, ms |
|---|---|---|
| Before | 140,000 | 420 to 460 / 1,020 to 1,530 |
| After, from the second second | 299,000 | 340 / 450 |

Below, the ten best-connected seats are faulty. Replicas check 150,000 signatures a second and have 500 Mbit/s. Honest banks offer 40,000 a second, one of them 10,000. All of it committed, and the leader stayed.

| The faulty origins send | Honest p99 of the worst second, ms |
|---|---|
| `unequal-junk` | 530 |
| `withheld-junk` | 500 |
| `repeated-junk` | 500 |
| 200,000 valid entries a second, ignoring their windows | 830, and 450 after five seconds. They got 111,000 a second, which is all that was left. |

`WideAreaAttackTest` had modeled the large bank with skipped entries. It now sends valid ones, and each receiver checks its own copy.

## The quota of batches that are not due

At 300,000 a second, the ten heaviest origins have about 13,000 proposed before a quorum acknowledges them. The quota of 4,000 made them wait for that, about 120 ms.
An exemption can be earned by faulty origins too: ten of them send 10,000 valid entries a second, and then give batches only to the leader.

| Ceiling | Longest wait of an honest batch, ms | Leader |
|---|---|---|
| 4,000 | 895; one seed | Stayed |
| **16,000** | 1,170 to 1,345; four seeds | Stayed |
| 24,000, our first guess | 1,400 to 1,675; five seeds | Removed once |

## Slow replicas, and who serves a batch

On 31 machines at 300,000 a second, a batch waited 176 ms for the leader (p50; p99 399), even the leader's own. Five to nine slow machines delayed the quorum's acknowledgements, so the quota was full, and a transfer waited twice for the 21st-fastest replica.
The simulator shows the same with eight replicas that receive everything 200 ms late. Its heap cannot hold that load, so the batches' cost and the limits were scaled to a fifth. One seed each.

| A batch that `k` seats have from its origin counts | Until proposed, p50 / p99, ms | Until committed |
|---|---|---|
| In full, as before | 164 / 226 | 540 / 650 |
| **Half, if `k - f` is at least 3** | 117 / 178 | 500 / 600 |
| The same, and a third from 5 | 115 / 175 | 500 / 590 |
| `1 / (k - f)` | 103 / 148 | 490 / 570 |
| Nothing | 98 / 147 | 480 / 570 |

Doubling the limit of unprepared batches changed nothing, also with eleven late replicas.

`1 / (k - f)` passed every existing attack, and was wrong. In those attacks the faulty seats acknowledge to all, which authenticates the batch, so each voter that fetches it acknowledges and serves it.
If they acknowledge only to the leader, the voters see at most `f` holders and cannot acknowledge. Then nobody learns of a new holder, and nothing cancels a hedged request, so every holder sends every copy: ten holders were hardly faster than one.
**That also removed the leader under the old quota.** A voter now announces such a copy with an acknowledgement of zero duration. This *copy notice* names a source and cancels requests, and counts towards no threshold.

Below, ten busy origins give 80,000 entries to up to nine distant correct seats, and 700 ms later to the leader.

| Rule | Copy notices | Runs that removed the leader | Longest wait of an honest batch, ms |
|---|---|---|---|
| In full | No | 2 of 3 | 1,065 to 1,815 |
| `1 / (k - f)` | No | 9 of 9 | 2,185 to 2,515 |
| In full | Yes | 0 of 4 | 815 to 1,285 |
| `1 / (k - f)` | Yes | 1 of 3 | 1,215 to 1,465 |
| Half or a third | Yes | 0 of 3 | 1,065 to 1,310 |
| **Half** | **Yes** | 0 of 14, five seeds | 820 to 1,245 |

If the faulty seats acknowledge to all instead, the chosen rule kept the leader in two runs, with waits of 1,225 and 1,450 ms.

That case was run again for release 0.5.0, in the simulator, with four seeds and 2, 5 or 9 distant recipients. The leader stayed in all twelve runs, and the longest waits were 1,070 to 1,350 ms against the deadline of 1,500. So the quota was not lowered. It has not run on real processes.

## Small blocks under a backlog

On 31 machines, a leader that was behind in its checks proposed 60 to 160 blocks a second. It ended a block at the first unchecked batch, and took that block for a full one. It now passes over that origin.

## Packed batches

A replica sends 30 copies of each entry. Of a singly signed transfer, 96 bytes are random: the id, the reference and the signature.
A table of headers and variable-length fields would need a rule for each operation. Storing once each byte that all records of a batch share needs none, and `Long.compress` and `Long.expand` do it without branches.
Packing bits instead would save about 2 more bytes. Ids and signatures are never packed, which bounds the expansion.

| Group size | Bytes: before; after | Decoding and hashing, ns: before; after (three alternating runs on a shared machine) |
|---|---|---|
| 1 | 146; 106 | 187 to 221; 154 to 175 |
| 16 | 63; 45 | 78 to 81; 74 to 90 |
| 64 | 58; 42 | 71 to 76; 69 to 80 |

The shorter hash pays for the unpacking, so the packed form is also the stored and hashed one. A batch keeps both forms in memory, with one copy of the signatures.

## What remains

- Valid entries of faulty origins can use all spare capacity. They cannot be told from those of a large bank.
- Faulty origins that use up the heavy rate slow a correct origin's rise from idle.
- One unusual entry, such as a key registration, widens all items of its batch.
- With slow replicas, the quota still adds about 20 ms at 300,000 singly signed entries a second, and more above that.
