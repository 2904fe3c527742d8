# Paying once in the client

Until 0.3.0 the ledger executed each `(gateway, sequence)` once, and a client kept the map from orders to numbers. This account replaces 128 notes on that design. It keeps their figures and failed attempts; `git show a852eaac:journal/` also has each fix of the deleted code.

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

## Details of the deleted design

### Further figures

| Subject | Figures |
|---|---|
| The journal's files | Sorted records of 96 bytes, found by a 128-bit hash, in merges of at most 2^20 records. An abort of a gap, a reservation, a nameless cancel and a skipped payment each took one more record. `open()` read 192 bytes for each retained transfer. A journal of 0.2.0 was first compacted at 16 MiB or 32,768 final transfers. |
| The journal's heap | One million payments, at most 60,000 of them not final, finished in 256 MiB. The 1.2 million keys did not open in 384 MiB, and converted in 128 MiB. The run of 3,000,000 was never more than 66 ms late, and ended with 42 MiB live. |
| Reopening | 136,000 saved receipts grew from 183 to 390 MiB, and a file of 36,000 rows exhausted 196 MiB in every later run. With shared proofs, the 250,000 reopened in 320 MiB, where their writer took 307 MiB. A stored receipt took an estimated 2 KB with 31 replicas. |
| Compatibility | An abort had operation code 127, which every release rejected with a receipt. The journal's lock called the C library, for which Java 21 printed a warning. |
| Takeovers | Two journals gave one key two outcomes with 30 s between the hosts, and a held key was paid again 31 s after another client had paid it. Seed 5161 paid again 0.8 s after the first side's commit. A result that overtook a lower number waited about 1.25 s, or 250 ms above a held number, and for a survey. |
| Gaps | With a gap and 2 of 4 replicas, an order had no outcome for 40 s. A constant first sequence of 100 let a cancelled order be paid. With one of 2,000 and a retention of 1,000, an upgraded journal paid twice. A command that compared 1,000,000 numbers stopped applications that retained 300 or 1,000. |
| Suspensions | With 33,000 or 33,001 open orders, cancels beyond the 32,768th were ignored; they then got numbers within 49,152. After a skip of 60,000 and 6,000 new orders, the cancel of number 66,000 stayed open. Two hosts replaced each other's claims for over 25 s before a cancel, and at last about every 16 s. |
| The fence | It had 10 s, and a silent lookup failed over after 15 s; then it asked every replica each 250 ms. It timed out with 80,000 orders since the last checkpoint, and then cancelled 16,384 numbers at a time. A skip was limited to 131,072. |
| Several gateways in one database | Deleting one unused row ended 10 of 16 relays. A relay fetched another gateway's receipts 64 at a time. |
| References | An index of all references was estimated at 16 bytes each, and a search at 24 hours of events. The reservations' second index took 10 MiB for a bank. Duplicates were confirmed in batches of 2,048 rows (512 also exhausted the heap), at 8 KiB for each tombstone. |
| The comparison | 500,000 entries with one cancel in 10,000 took 41 s, because each window of 16,384 numbers searched all tables. The interrupted one had 1,000,050 entries. A store that answered 503 for number 0 stopped an intact journal. |

### Further failed attempts

| Attempt | Why it failed |
|---|---|
| Compare a first sequence with the journal alone | It refused a valid acknowledgement if a pending order had a number above the log. |
| Import known numbers again after another host's claim | It stopped again at an acknowledged cancel. |
| Leave a regained number out of the import | Its entry can be the other host's later attempt. |
| Send an abort after the cancel of a number without an order | A standby no longer stopped, and could resume the order. |
| Prefer an imported payment to the journal's own cancel | After a failback it reported the standby's later attempt under the cancelled key. |
| Wait 5 s for a running host's abort | A test allowed less for the refusal. No wait helps if that host has stopped. |
| Remove a released number's submission from the check of lower numbers | Its result was never delivered. |
| Move every queued submission to the lookups | Later entries could overtake it. |
| Count a copied entry from any segment below a claim | A sibling branch could pay the copied order under another number. |
| The first version of claims | A displaced final claim stopped the journal for good, displaced claims appeared as reversals, and one gateway could have filled the undo log. |
| Only send a relay's cancels beyond its window | A host with polls of 1 s never took over, because each survey restarted its comparison. |
| Fence lost orders by a claim alone | A recovery could replay one into an unused number below the claim. A second survey did not prove those numbers either. |
| Advise a search by reference after a revocation | For the nil UUID it showed unrelated payments. |
| The first bound on a journal's own expired transfers | It missed the conversion's own compaction, expired rejections, and keys with a sequence conflict. |

### The last ten notes

These describe 0.3.0. The mechanisms and most of the named tests are deleted.

### A new payment was taken for a repeated one

**Found by** independent tests of payment files. Twice, a new payment was `ACSC` and unpaid:

- A daily pacs.009 with the `TxId` `NOTPROVIDED`. Any `TxId` removes `MsgId` from the idempotency key, so each day had the same key.
- CSV instalments with one `reference`, after a move to a standby journal. The log has no keys, so that journal recognizes a payment by its reference and values.

**Fix.** `PacsMapping` refuses a placeholder where the key relies on the identifier. `ReferenceCheck` refuses a new key whose stated reference another row has, or another transfer has paid.
Another attempt after a final failure keeps its reference, because the replay's repayment rule needs that.

**Rejected.** Treating the placeholder as absent, or adding the settlement date to the key, changes existing keys, so a resubmitted file would be paid again.

**An empty journal** still took a new id with the same reference, accounts and amount for the repeat of a paid one, because both give the same transfer.
The commands now send a [reservation](older-ledger-rules.md#reservations) with the key's hash before a transfer with a stated reference or a UETR. A journal imports it, and refuses any other key.
The ledger accepts one key for each attempt, so two hosts cannot both reserve a reference. The attempt is derived from the aborts, because a cancelled order leaves no transfer in the log.

A transfer without a retained reservation is still matched by its values, so a file that version 0.2.0 has paid is not paid again. Its key is not in the log, and refusing it would stop every standby.
The library's keys have the same ambiguity if an application breaks its rule of one reference for each order. A reservation for each would double the log's entries.

**Cost.** Such files are now invalid. A new stated reference waits for the journal's comparison with the log, and for its reservation. A reference that was reserved and never sent can be used only with its id.
**Tests.** `PaymentReadersTest.refusesAPlaceholderThatWouldRemoveTheMessageIdFromTheKey`. In `PaymentFileTest`: `refusesAStatedReferenceOfAnotherPaidTransfer`, `tellsANewIdFromARepeatedOneInAnEmptyJournal`, `rejectsANewTransactionWithAPaidUetrInAnEmptyJournal` and `paysAnotherAttemptInAnEmptyJournalAfterACancel`.

### One possibly paid row made a repeated file invalid

**Found by** an independent test of the refusal of possibly expired transfers.
Another journal of 0.1.0 had paid a row with a UETR or a `reference`. With a converted journal the file exited with 1, had no results, and its unpaid rows stayed unsent. The message said that the id "was used for a different transfer".

**Cause.** The commands could not tell this refusal from that of a key with other values.
**Fix.** The refusal is an `AmbiguousTransferException`. Its row is `PDNG`, the command prints the old transfer's sequence number, and the other rows are sent. A single transfer or cancel exits with 3.

**Rejected.** `RJCT` with `AM05`, because the row may be paid.

**Not fixed.** The row gets no receipt. An unpaid order that equals an expired one has the same journal and log, and would get it too.

**Cost.** The file exits with 3 until that row is removed or has a new reference.
**Test.** `PaymentFileTest.paysTheOtherRowsOfAFileWithAnAmbiguousReference`.

### A second partial return was reported as paid

**Found by** an independent test of payment files. Of two equal halves in two pacs.004 messages without `RtrId`, the second was `ACSC` and unpaid.

**Cause.** Any UETR removed `MsgId` from the idempotency key. But `OrgnlUETR` identifies the returned payment, not the return.
**Fix.** Without a usable `RtrId` the key covers `MsgId`, so the second return gets the documented `AM05`. The new key cannot pay twice, because the reference is unchanged.
A journal that has the former key keeps using it, or a paid return would be `RJCT` after the upgrade. The cost is that a second half of such an earlier return still looks repeated.

**Tests.** `PaymentFileTest.rejectsASecondReturnThatDiffersOnlyInItsMessageId` and `recognizesAReturnUnderTheKeyOfThePreviousRelease`.

### The search for a paid UETR trusted one replica

**Found by** an independent test of [that search](paying-once-in-the-client.md), before any release had it.
A second gateway paid a finally paid UETR again, if its bank's replica omitted the event, or `--replica` named one that was cut off.

**Cause.** To save reads, the search believed the bank's own replica, or the selected one.
**Fix.** It always needs `f + 1` equal lists, and ignores `--replica`.

**Cost.** A message with new UETRs reads `f + 1` feeds.
**Test.** `PaymentFileTest.rejectsAPaidUetrThatTheOwnReplicaOmits`.

### The search for a paid UETR believed that no block matched

**Found by** a review of [that search](paying-once-in-the-client.md), before any release had it.
If no replica that answered named the first block at the message's time, the search read nothing of the newest epoch. One faulty replica suffices while the calls to the others fail.

**Cause.** The answer "no such block" has no proof.
**Fix.** After that answer, `UetrSearch` finds the range by a binary search over proven headers, and sends nothing if one is missing. `transfer find` and statements already refused.

**Test.** `PaymentFileTest.findsAPaidUetrIfNoReplicaNamesTheFirstBlockOfTheSearch`.

### A UETR was paid again after block time fell

**Found by** an independent test of the fix for overlapping block times.
A gateway paid a message while the replicas' clocks were 100 s ahead. After their correction and a new epoch, a second gateway paid the same message.

**Cause.** `UetrSearch` read the log from one block that crosses the message's time, which was in the new epoch.
**Fix.** Like `transfer find`, it reads each epoch's blocks from that time on.

**Test.** `PaymentFileTest.rejectsAUetrThatWasPaidBeforeBlockTimeFell`.

### A survey of sequence numbers failed on a healthy cluster

**Found by** a rare failure of `LostJournalTest`, and then by an independent test of the client library: while a gateway sent 50 transfers a second under wide-area delays,
`findNextSequence` failed in 26 of 31 calls, some of which blamed an honest replica. Journals, order relays and `PredecessorCheck` use the same `SequenceSurvey`.

**Cause.** A replica's used numbers include those of uncommitted blocks, and a high number counts only with a receipt. The survey discarded the answers of replicas at different heights one after another, or found no receipt for the agreed number.

**Failed attempt.** `findNextSequence` repeated the whole survey. That helped only after the gateway's last transfer, because each new survey had new uncommitted numbers.

**Fix.** The survey keeps its answers. While it lacks a quorum of proven ones or the highest number's receipt, it verifies all of them again every 100 ms, up to 5 s after its start. The rules for a proof are unchanged.
It does not wait inside each proof, where one false answer would delay every survey by 5 s: a proven quorum completes it at once.

**Cost.** A survey that cannot get a proven quorum, because a number never commits or more than `f` replicas are faulty or down, ends up to 5 s later.
**Test.** `SequenceSurveyTest`, and `NextSequenceTest.waitsForTheReceiptOfANumberInAnUncommittedBlock`.

### Futures that never completed

**Found by** an independent test of the client library.

| How it showed | Cause | Fix |
|---|---|---|
| With `setResumePending(false)`, a transfer that executed after the restart stayed open. | Its number was looked up only during the journal check. | `HeldSubmissionCheck` surveys the replicas every 2 s while a held number has no receipt. |
| One held submission stopped the gateway 65,536 transfers later. | Nothing consumed its number. | Once it blocks others, an abort consumes the number. The order stays held, and gets a new number when it is repeated. |
| An `Error` in a listener left other transfers' futures incomplete. | `GuardedListener` caught only `RuntimeException`. | It catches `Throwable`. |

Cancelling the blocking order would have been simpler, but nobody asked for that outcome. A plain lookup of a held number could take another journal's equal entry for its own, so a used number starts the journal check.

**Cost.** The surveys, only while a submission is held.
**Test.** `SubmissionProgressTest`.

### An order that was paid under a new number was listed as reversed

**Found by** an independent test of what a bank is told after a fork.
Two hosts of one gateway used number 0 on different sides of a fork. After the recovery the library paid the displaced order again under number 1.
The changed payments listed it as `REVERSED`, for which the runbook said to credit the customer or to pay again. That paid it twice.

**Cause.** Any other result under the number of an applied transfer made it `REVERSED`. That meant "never executes" only while an order kept its number.
A rejection that was only saved, and one as a duplicate of an applied payment, were `REVERSED` too.
**Fix.** `REVERSED` needs a final rejection of the same content, other than `REJECTED_DUPLICATE_REPAYMENT`. Everything else is `NOT_EXECUTED`, whose action forbids a refund and a second payment.
That includes a cancel, which can be of another journal's order. The amounts and references of the bookings are unchanged.
The command, the camt.054 header, the console, the runbook and the Javadoc say that a reversal describes a number, and that only the order's own final result permits a second payment.

**Rejected.** A new kind: a program that knows the five kinds would not reverse that booking. A mark for an order that is paid again: the library can pay it after the list is made.

**Cost.** A bank must ask its gateway about a cancelled transfer before it refunds it. A row can change from `NOT_EXECUTED` to `REVERSED` when its rejection becomes final.
**Tests.** `ChangedPaymentsTest`, and the lists in `IncidentTest`, `NetChangeTest` and `DisplacedAbortTest`.

### Three exemptions in the simulator's audit of clients

**Found by** a review of the project's records.

| Exemption | Now |
|---|---|
| The payer abandoned all orders after a `JournalBehindException`, and restarted a client that had stopped. | Any stop fails the run, unless two records close one epoch differently. That became possible once [cancels named their key](paying-once-in-the-client.md). |
| The books of a bank that ever lost its seat were not checked. | They are. |
| A saved entry could be left out of a replay for any other claim. | Only if its gateway has used a second journal. |

2,600 new seeds then passed, 1,000 of them with 2 malicious replicas of 4 or 3 of 7, so the removal revealed no defect.

In the 600 runs that counted it, no audited feed consumer's bank had lost its seat. `RetiredBankFeedTest` scripts that, without malicious replicas.
A bank without a seat trusts the replica that it reads, so a random run in which a malicious one omits its events would fail outside the promise.

`SeededRunTest` has 28 seeds that once failed. A run depends on the code too, so they need not take their old paths.
