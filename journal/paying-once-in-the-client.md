# Paying once in the client

Until 0.3.0 the ledger executed each `(gateway, sequence)` once, and a client kept the map from orders to numbers. This note replaces 118 notes on that design; `git show a852eaac:journal/` has them.

## The problem

The map could be lost, copied, restored or forked. Each repair needed another, and at the end 29 of the README's 38 known issues were in this code. Eight paid twice or after a cancel.
Independent tests found most of the defects, often in the previous fix.

The cause was the same throughout: **two histories gave a client the same files and the same log, and needed opposite actions.**

- A cancel had only a number. Journal A cancels K as 0; B sends the identical cancel for its own order, gets that receipt, and later pays K. B alone would look the same.
- A transfer had no key. One without a reference could be another host's payment of this order, or a different order with equal values.
- A database lost an order that was in flight. Neither the database, nor the log, nor a running process knew it.
- Beyond the fault bound, two quorums share no honest replica, so no survey sees the other side of a fork (simulator seed 5161, 7 replicas, 3 malicious).

## The first decision

Four runs on real processes had paid twice or worse: a file with another journal directory, a copy that lacked one order, a conflict that was documented as "has not executed", and a heap of 256 MiB that was full after 540,000 keys of 345 bytes.

| Option | Judgement then |
|---|---|
| Refuse every journal that is behind | Safe, but a standby cannot pay, and the operator's way out pays twice. |
| Put the key into the entry | A transfer had no spare byte, and 0.1.0's feeds fail on any other operation. |
| Let the ledger refuse a repeated reference | "The only complete answer for two live hosts", but 83 GB a day in the replicated state. |
| **Import the missing receipts, and match by operation** | Chosen. |

The wrong guess was the third row's cost. The index need not be under the state root: [each replica derives it](payment-index.md). The second row avoided one format change, and the repairs then needed three: aborts, claims and reservations.

## The repairs

| Mechanism | It answered | It cost | How it failed |
|---|---|---|---|
| Survey and import | A journal behind the log | A quorum at each start, and after 2 s without a receipt | It describes one branch's past, so it missed entries in flight. The old code failed 14 of 20 random failover seeds. |
| Aborts | The log did not say which key had failed | A second entry and finality for each failure; 32,768 numbers in flight | They used up the retention: with 40,000, a paid key was paid again after 39,000 rejections. A host that stopped before its abort stopped every standby, until cancels carried a key hash. |
| Claims | Overlapping hosts, late entries, forks | An entry before each process's first order; 4 s for a takeover | A claim could revert saved transfers. Two suspended hosts added 5,000 entries in 22 s for 500 orders. Seed 1069 sent over 500 claims and left nine orders open. Clients without a journal were never fenced. |
| First sequences and gaps | Leaving a stopped journal | A quorum at every start | A constant value acknowledged later cancels, and the rule against that stopped clients at their own. A busy client paid a repeat 35 s later. |
| The order table's fence | Lost database commits | Two syncs in each poll, and an operator's irreversible skip | A relay could not fence another gateway. One hung replica blocked it for good. A skip of 70,000 stopped all orders, one of 10^12 began to cancel each number, and one flipped bit recorded 1,099,511,627,777. With 20,000 open orders of a revoked gateway, at 400 receipts a second, two hosts never sent. |
| Reservations | One UETR through two gateways | Two entries and a finality for each UETR; 44 MiB of state and 54 MiB of heap for a bank's 1,048,576 | The library reserved nothing, the ledger never learned that a holder had failed, and a refused file kept its references. |
| Tombstones | A duplicate of a failed transfer | A cancel, a reservation and two finalities | They took a concurrent payment for their own, and refused the next attempt. 9,000 UETRs took 390 s instead of 13 s, then 18 s in batches, and still exhausted 88 MiB. |
| Comparison after an upgrade | Old journals that had skipped numbers | Up to 1,000,000 receipts before the first order: 123 s, then 85 s | Old formats stored no retention, so a journal's own expired entries looked foreign. It needed the archive, and a pause of 15 s once lost 119 s of progress. |

The journal itself worked. It sent 3,000,000 keyed payments at 5,000 a second in 256 MiB of heap and 558 MiB of disk, converted 1.2 million keys in 17 s, looked one up in 18 µs, and repeated a file of 100,000 rows in 32 s (single runs).
It still had its own defects: a POSIX lock that `Files.copy` released, a missing main file taken for a new journal, and 250,000 receipts that fit in 302 MiB but did not reopen in 512. Repeating 20,000 orders without a reference took over a minute.

## Wrong guesses

1. *Comparing the next numbers is enough.* A journal with two pending orders is "ahead" of a log that has paid the second under the first one's number.
2. *An unused number below a used one can be ignored.* Its entry can be in flight. Such gaps also stopped a gateway 65,536 transfers later.
3. *One check at the start is enough.* A standby takes over an hour later. Checking before each payment would be about 25,000 calls a second for 4,000 gateways.
4. *The median of the answers is safe.* With three of four replicas syncing, it was one liar's 2^40.
5. *`f + 1` answers are enough.* After an exclusion `f` was 0, and in one of 6,600 runs a liar moved a gateway to 131,072. Honest answers also include uncommitted blocks, which an epoch change can replay.
6. *A receipt proves a number.* A claim's receipt made 2^62 credible, and the highest number's receipt proved none below it.
7. *An unproven answer can still count toward a quorum.* Two liars of four then hid five used numbers.
8. *An equal receipt is ours.* It could be another key's later attempt. `transfer get N`, the listener and the disposition each reported another order's result.
9. *The checkers would tell us.* The simulator's payer had one host and was exempt after a loss in a fork, and the mock replica ordered its refusals unlike the ledger.

## Failed attempts

| Attempt | Why it failed |
|---|---|
| Match only equal values | It paid a repeat with a recomputed deadline twice. |
| Advise any new reference after an ambiguous match | The first host resumed its copy, and paid again. |
| Report a gap's abort as `CANCELLED`, or a standby's unclear row as `AM05` | The first invites a second payment, and the second replaced an `ACSC`. |
| Explain a nameless cancel by a deadline | A margin of 5 minutes covered every instant payment, and one of 2 s stopped hosts. |
| Exempt old cancels, or payments before the last compaction | Both paid a repeat. |
| Let a replay ignore the winner's unrelated transfers | The expected failure passed, and another test paid twice. |
| Survey again after the claim that replaced a survey | The client claimed forever. |
| Count only answers that have the fence's claim, or wait for a checkpoint | An abandoned branch can have both, and the wait timed out at an interval of 60 s. |
| A watermark or a shared token in the database | The first is lost with the orders, and a paused host resumes under the second. |
| Cancel 32,768 numbers at each start, send one order at a time, or ask replicas for pending entries | The lost entry can have a lower number, arrive later, or be at a replica that is cut off. |
| Search the log for a UETR | It missed payments that were not final, and two concurrent commands. A day is about 330 million events for a bank. |

## The decision

The ledger executes each payment id once, and the client stores nothing. Each ambiguity above is now a repeat of an id, and the order relay is a plain outbox.

What remains from the old client:

- **Rounds.** After a pause of 2 s, a replica once refused one request and accepted the next, and 26,299 of 30,000 chained payments were rejected. Refusing all higher numbers, or a set of numbers, both failed. Go-back-N rejected none in 19 pauses.
- **The newest 32,768 final receipts** are checked against each epoch's winner, because no number of honest answers shows that no other branch exists. After a restart that is now the job of `watchReceipt`.
- **A cancel request is never dropped,** even if the submission has a receipt. Dropping it once made `transfer cancel` pay the transfer.
- **An admin identity's next number** still needs a receipt, for the reasons of guesses 4 to 6.

New choices, by reasoning and not measured:

| Choice | Rejected alternative |
|---|---|
| A new client signs nothing before its first response. | Signing the epoch's start at once saves a round trip, but sends an expired order while nothing is forgotten yet. |
| A displaced entry is sent again. | Lookups on the stream needed a second queue with its own timeouts, and a group costs one signature. |
| After a refusal, only the named ids and later groups are sent again. | Repeating everything in flight mixes pending ids with new ones, which the replica refuses. |
| Cancels and deferred transfers have their own queues. | One queue needed a search for cancels and a pass over deferred transfers, each with its own defects. |
| A conflict waits for finality. | A recovery can free the id or the reference. |
| `READ_ONLY`, the import phase and "too old" need `f + 1` replicas. | One faulty replica could end an order. The first version accepted one "not found" if no other replica answered. |
