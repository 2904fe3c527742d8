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
- Above about 350,000 singly signed entries a second, by calculation, some batches again wait until they are due.
