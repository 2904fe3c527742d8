# Paying and booking once from several hosts

## The problem

A journal directory binds an order to its sequence number on one host. Two hosts with their own directories can bind it to two numbers: host A sends X as 0 and Y as 1,
host B sends Y as 0 and X as 1, and the ledger takes A's 0 and B's 1. [Completing a journal](paying-once-in-the-client.md) from the log cannot see entries in flight, or on the other side of a fork.
The first service that was written against the library avoided this with a shared disk and a file lock, and removed the feed's repeats itself.

## Orders

[Payment ids](paying-once-in-the-client.md) have since made the table a plain outbox. Its counter now only orders the rows.

| Option | Result |
|---|---|
| A lease or a leader election | A paused holder sends after its lease has ended, and the ledger cannot tell. Not built. |
| Fence in the log: claim a range of numbers, and cancel the previous owner's rest | Safe by argument. But numbers are no longer dense, a takeover costs a window of cancels, writes wait for finality, and gateways of 0.1.0 ignore the claims. Not built. |
| Let the ledger refuse a repeated reference | An index of references in the replicated state, on the path of every transfer. Not built. |
| The whole journal behind a storage interface | Every saved receipt becomes a database write, and two writers still need a rule for each record. Not built. |
| **Assign the number in the transaction that creates the order** | Chosen. All hosts then send the same entry, so there is no active host to choose. |

The table holds only what two hosts must agree on: the key, the number, the operation, a cancel request and the final state. A saved receipt stays in the memory of
the host that got it, because nothing is reported before it is final. The replica's path is unchanged, except that it gets each entry once from each host.

The number comes from a counter row, not from a database sequence. A sequence has gaps after a rollback, which stop a gateway 65,536 numbers later, and its numbers commit
out of order, so a relay could not poll from a cursor. The price is one lock for each gateway.

The library speaks JDBC itself. With a store interface, each bank would write the conditional updates, which are the part that goes wrong.

**A restored database** gives used numbers to new orders. Comparing its counter with the log is not enough: new orders raise the counter before a relay starts, and a
paid order that is entered again can lie beyond the used numbers. So a relay first sends only the open orders whose numbers are used. Those cannot pay anything, and a foreign receipt stops it.
An entry of the lost part that is still in flight escapes this check, so it does not replace synchronous replication.

## The feed

A batch commits with a conditional update of the cursor's row. The loser closes its feed and tries again once the row has not changed for 3 s, so time decides only who works.
A table of event ids removes the repeats of a feed that goes back for an omission.

A checkpoint is up to 5 s behind a live feed. Stopping the feed at a checkpoint would pause the bookings for that long, and would work only on the host that books.
Instead, the table has each event's height and amount, and a reconciliation subtracts the later ones from the present balances, in one snapshot.

Wrong guesses:

1. *Old event rows can simply be deleted.* The feed can go back below them and book them again. Pruning now needs a reconciliation without differences, and records its height.
2. *Index order does not matter.* With both indexes of the event table starting at the bank, the feed booked about 550 events a second on PostgreSQL 15 and fell 33,000 behind in 30 s.
   With the event id first and the other index on the height alone, it followed 2,000 orders a second from two instances, at most 400 behind. Each is one run on a loaded machine, with `-Xmx256m`.
3. The example first kept each account's amount in transit in the row of its balance. The two relays locked those rows in different orders, and deadlocked several times a minute.
   The books stayed right, but each deadlock cost a second. The payment's status now has its own table.

## Results

`BankFaultTest` runs two banks with two instances each on seven replicas. Bank 0 loses its replica's disk, and bank 4's replica is a culprit of the second fork. A bank's instances are on different sides of both forks.

| Seed | Orders | Kills | Pauses of 7 s | Pauses in which the other instance finished orders | Differences |
|---|---|---|---|---|---|
| 1 | 17,906 | 24 | 15 | 12 | 0 |
| 2 | 17,787 | 37 | 9 | 8 | 0 |
| 3 | 19,801 | 29 | 14 | 10 | 0 |
| 100 | 18,045 | 38 | 10 | 6 | 0 |
| 11 | 17,447 | 40 | 8 | 7 | 0 |
| 12 | 19,744 | 37 | 12 | 10 | 0 |
| 13 | 17,432 | 28 | 13 | 8 | 0 |
| 14 | 17,853 | 29 | 13 | 9 | 0 |

The first four ran before the changes of wrong guesses 1 to 3. In the last four a third of the orders had a deadline of up to 3 s, and 245 to 688 were cancelled in each run.
The other pauses were not diagnosed. Finality stops during a fork, and an instance that is paused inside a transaction keeps its locks.

Before it took deadlines, the example had 218 lines, against 236 for the first service, which was written more densely: without imports, comments and white space they had 4,984 and 8,361 characters.
The first one also booked saved events. It had no accounts, no way to enter an order, and reconciled at most 512 accounts.

## A second service, and a review

A second service was written from `docs/gateway.md` and the archive's Javadoc, without the source, on PostgreSQL 15. Two banks ran two instances each on seven replicas, through kills, pauses,
a wiped replica, two forks and a readmission. All 2,788 orders ended once, and both reconciliations were empty. The guesses were the packages, the accessors of a listing and a reconciliation,
and that retries are silent without an SLF4J provider.

| Fault | Change |
|---|---|
| In a pause of 12 s the other instance finished no order. The documentation left the timeout to the operator, and PostgreSQL's default is none. | The library sets it for each transaction that locks its rows. In the next run it ended three transactions, and the other instance continued in 8 of 9 pauses of 9 s; the ninth overlapped a fork. A reconciliation takes no lock now. |
| A failover of the database ended the session, and with it the only record of the orders in flight. Added again in another order, one could be paid twice. | Each row has a nonce, and a relay checks that of the last order that it sent. It stores a loss in the gateway's row, because a restart would forget it. Key and operation are not enough: the last order can get the same number again. |
| Lost orders that executed after a relay's start were noticed only by a conflict, in the same burst as the second payment. | After 2 s without orders the relay asks its replica first, as a journal does. |
| A running relay did not stop for a revoked key. | It surveys the replicas after 10 s without an outcome. A refusal does not count while the key's device fails. |
| One replica could omit the ends of an account listing. | Other replicas prove their first and last page, at the same or a later checkpoint. Proving the adjacent chunks would reveal another bank's balances. |
| The example lost the bookings of an account that was opened later. | It inserts the row. |
| Distances were asked for a member that has never had a replica. After two failovers every search threw, at all gateways. | Such a bank has an unknown distance, and a call to it fails like any other. |
| A later fragment of a registry could pass for the first, if the bank registered its admin key for a gateway. Found by reading; the test vector has such bytes, not a whole registry. | The key must have height 0. That is no proof that no alignment exists: a bank that chooses its admin key and its limits for this may find one. Only a position in the fragment closes it, which changes stored state roots. |

**Separate journal directories stay unsafe for two live hosts.** Letting the winner of one number own the gateway fails because a cancel has no nonce, and two hosts with the same first order both win.
Sending one entry at a time is safe without a fork, at about two payments a second by calculation.

## Proof of an unused number

The document is the bank's registry under a checkpoint's state root. A proof for one gateway alone would reveal less, but needs another state layout, and with it another root for every stored state.
The keys of a closed epoch can confirm any root, and a path to its winner covers only the block. So such a proof verifies as `UNCONFIRMED`, and the bank makes a new one: a revocation is permanent.

A receipt has no currency. An account proof in the file would show it, but also 511 other balances, and would lapse with its epoch. The final receipt of the account's opening does neither, so a case takes the currency from that.
