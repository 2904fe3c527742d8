# Paying once with an empty, old or second journal

## The problem

The ledger executes each sequence number once. Only the gateway's journal ties an order to its number. Four runs on real processes paid twice or worse:

- A payment file was submitted again with another journal directory. The command continued at the log's next number.
- The same happened with a copy of the journal that lacked only the newest order.
- The library threw `SequenceConflictException`, documented as "has not executed", for paid orders that were repeated in another order.
- The journal held each key on the heap, at 345 bytes. With 256 MiB it ran out of memory after 540,000 payments.

## Completing the journal

| Option | Result |
|---|---|
| Refuse every journal that is behind the log | Safe and short. A standby or a restored host then cannot pay at all, and the operator's way out pays twice again. |
| Put the idempotency key into the entry | A transfer has no spare byte, and 0.1.0's feeds fail on any other operation. |
| Let the ledger refuse a repeated reference | The only complete answer for two live hosts. It needs an index of all references in the replicated state, and a repayment reuses its reference on purpose. |
| **Import the missing receipts, and match by operation and reference** | Chosen. The commands already derive the reference from the key. |

Matching fails in two cases, which are refused: a cancel does not say which order it replaced, and more can be missing than the retention holds.

Wrong guesses on the way:

1. *Comparing the journal's next number with the log's is enough.* A journal with two pending orders is "ahead" of a log in which the standby has paid the second
   under the first one's number. So every used number without a receipt in the journal is looked up before anything is sent.
2. *An unused number below a used one can be ignored.* Its entry may be in flight, and executes after the order was repeated under a new number. It is cancelled first.
   The same gaps stopped a gateway 65,536 transfers after the documented restart without a journal.
3. *One check at the start is enough.* A standby that was opened an hour before it takes over sends a burst whose first numbers conflict, and whose later ones pay twice.
   Sending one entry alone first was rejected: if the same order has the same number, its receipt shows nothing. Asking all replicas before each payment would be
   about 25,000 calls a second for 4,000 slow gateways, by calculation. After 2 s without a receipt the client now asks only its own replica, and all of them if that one reports anything new.
4. *The median of the replicas' answers is safe.* With three of four syncing it was one liar's answer, 2^40. A claim now needs `f + 1` replicas or a receipt.
5. *`f + 1` claims are enough.* After an exclusion left three seats, `f` was 0, and in one of 6,600 simulated runs a liar moved a gateway to number 131,072 and stopped it for good.
   Eleven of 31 could do the same. A number above the journal's own now needs its receipt. If nobody supplies that, the check waits and changes nothing.

Two hosts that send at the same moment can still pay one order twice, and so can two hosts on different sides of an undetected fork. [A shared order table](order-table.md) prevents both.

## Keys on disk

Final entries move to immutable sorted files of 96-byte records, found by a 128-bit hash of the key or the reference. A binary search checks the CRC of each
record that it visits, so damage is an error and never a forgotten key. The journal's header lists the files, so a partial copy is refused.

An embedded B-tree store was considered and not tried: each commit of random keys rewrites most leaves, and one that falls back to an older version after damage forgets keys silently.
A merge runs on the journal's writer and is capped at 2^20 records. A lookup searches every file, so a gateway with hundreds of millions of retained keys needs a filter for each; none exists yet.

One million payments, at most 60,000 of them not final, now finish with a heap of 256 MiB. A journal of 0.1.0 with 1.2 million keys, which did not open with 384 MiB,
converts with 128 MiB in 17 s, and a lookup then takes 18 µs. An empty journal repeats a paid file of 100,000 rows in 32 s. Each is one run on a loaded machine.

A gateway that sent 5,000 keyed payments a second for ten minutes, to four replicas on its own 6-core machine, finished all 3,000,000 with `-Xmx256m`. It was never more than 66 ms behind its
schedule and needed no full collection. 42 MiB were live at the end, and the journal took 558 MiB of disk (one run).

## Order

After a pause of 2 s a replica refused one request and accepted the next, and 26,299 of 30,000 chained payments were rejected. The client cannot fix that alone, since the later request is already on its way.

- Refusing every number above the lowest refused one fails when the client resends that one and then new entries, before it has seen the later refusals.
- A set of refused numbers blocks the stream for good if one of them got its receipt through another stream.
- **Go-back-N**, chosen: each request has a round, a refusal blocks its round, and the client starts the next with its lowest unanswered entry. The replica recognizes repeated entries without a signature check.

With 19 pauses, none of the 30,000 is rejected (one run).

## Final receipts beyond the bound

With 19 or 20 faulty replicas a final receipt can be displaced, and a checkpoint certificate is no evidence. Keeping every commit certificate is unbounded, because no number of honest answers
short of all shows that no other branch exists. A runtime keeps its newest 32,768 in memory, and checks them against each epoch's winner. Older reversals reach the bank through its feed.

## An unproven answer

In a simulated fork, two faulty replicas of four said that a gateway had used no number. The honest one named five, but did not supply the receipt. Its claim was ignored while its answer still completed the quorum,
so an empty journal passed its check and paid a final order again.

An answer with an unproven claim is now discarded, and the survey waits for another. The same holds for a disputed number below the agreed one, which faulty replicas could hide by claiming only later numbers.
The cost: a replica that overstates counts as one that is down.

**A remaining double payment.** Seed 5161 with 7 replicas and 3 malicious ones, at commit `d5f9db70`, paid twice. Only the malicious replicas on one side of a partition had committed the orders, and an empty journal sent on the other side 0.8 s later.
No survey can see those entries: beyond the fault bound, two quorums share no honest replica. The checker exempted a journal lost in an epoch with conflicting commits, and this side never committed. It now also exempts orders that were open when
the journal was lost during such a split. That is the documented limit, not a fix. Waiting for a new final block before the first payment would remove it, but would stop every starting gateway while seven replicas are down. It was not built.
