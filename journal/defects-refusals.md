# A refusal did not say which entries it covered

**Root cause.** A refusal applied to a whole round or request, and had one reason for several causes. So later entries overtook refused ones, and one entry that could not execute delayed or hid the others.

**What prevents it.** A refusal [ends a round from its position on](groups-at-the-origin.md) and names its ids. Since 0.4.0, cancels and deferred transfers have [their own queues](paying-once-in-the-client.md#the-decision), which replace the four fixes for deferred transfers below. Admin entries can be looked up singly.

## A batch overtook one that the core had refused

**Found by** an independent test that pauses a gateway's replica 19 times during 30,000 transfers, each funded by the one before it.
Some runs rejected thousands of transfers. In a run on two cores, numbers 6,509 to 6,580 executed one block before the 512 numbers below them, without a failover.

**Cause.** After a pause the intake passes several batches to the core at once. The core refused the first and admitted the next. A session refuses the rest of its round only once the refusal is back on the intake thread, and it kept its queued entries even then.
**Fix.** Once the core has refused a batch, `Batcher` refuses later batches and new entries until no batch is on its way to the core. It also refuses the queued entries of the affected sessions.

**Cost.** Other gateways' entries that arrive in that interval are refused too, and sent again after 200 ms, or 1 s if the replica was not writable. One volatile read for each entry.
**Test.** `BacklogTest.letsNoEntryOvertakeABatchThatTheCoreRefuses`.

## An entry could overtake one that the ledger had refused

**Found by** a review of [the fix for refused batches](#a-batch-overtook-one-that-the-core-had-refused).
Only in a test of the intake: the ledger refused an entry, and the stream's next entry was still admitted, both from a batch on its way to the core and from the queue.
In production the cause of the refusal must end in between, as a suspension does when the resumption executes.

**Cause.** That fix covered the refusal of a whole batch. A suspension, a gap, a wrong epoch or an unknown key refuses single entries.
**Fix.** The core records such a refusal in the session, and withholds that session's later batches until all are back on the intake thread, which also refuses its queued entries.

It is not recorded for the gateway, because a fenced host would then have the entries of its successor refused. A stream without rounds has asked for no order, and is not affected.

**Cost.** A counter and a volatile read for each entry. A cancel behind a refused transfer can wait for the next round.
**Test.** `BacklogTest.letsNoEntryOvertakeAnEntryThatTheLedgerRefuses`.

## One late transfer stalled its gateway

**Found by** an independent test of the [gateway API's shares](gateway-shares.md), before their release. A gateway's clock was 15 s behind, and one transfer's deadline had passed only in block time. Its 6,000 other transfers took a median of 4,262 ms instead of 82 ms.

**Cause.** The replica refused a skipped entry after each block. The library takes a refusal for congestion: it halves its window, pauses, and sends the same entry first.
**Fix.** Released libraries do the same, so the replica changed. A late transfer loses its batch slot at once, and is refused 8 s after it was batched, as in 0.2.0. Another entry with its number, such as a cancel, replaces it. The median was then 97 ms, in one run.

**Cost.** A replica holds up to 8,192 late transfers of each bank. It refuses further ones at once.
**Tests.** `SharedResourceTest.refusesALateTransferOnlyAtItsTimeoutAndAdmitsACancelBefore` and `PendingTableTest.freesTheSlotsOfLateEntriesUpToALimitForEachBank`.
The test of the immediate refusal used a late transfer, and now uses the revocation of an unknown gateway.

## A deferred transfer was reported as an overload

**Found by** a review of the timeout message of a transfer beyond a limit that was not final. It named `REASON_OVERLOADED` on an idle cluster.

**Cause.** The gateway sends the same entry again, which gives the same batch, and no block may repeat a batch of its 256 ancestors. Admission took every refused batch for an overload, and so also refused other gateways' entries at that moment.
**Fix.** The entries of a batch that one of those blocks has are refused with `REASON_EXPIRED`, as they were the first time. Other streams are not affected.

**Cost.** None. As before, that replica admits the same batch again only after 256 blocks.
**Test.** `BacklogTest.reportsARepeatedBatchWhoseEntryWasSkippedAsExpired`.

## Deferred transfers held back a later cancel

**Found by** a review of the client library, and then reproduced with four replicas.
With one replica stopped, finality stalled, and a new gateway limit deferred 100 orders. The cancel of the last one did not reach the log.

**Cause.** The deferred transfers are refused with `REASON_EXPIRED` and sent again, so they keep the send window full. Only a suspension and a new claim let cancels bypass the window.
**Fix.** The request after a `REASON_EXPIRED` refusal also has the cancels and aborts beyond the window.

**Cost.** One pass over the send queue for each round that ends with that refusal.
**Test.** `SubmissionProgressTest.cancelsATransferBehindAWindowOfDeferredOnes`.

## Deferred transfers blocked transfers within the limit

**Found by** an independent test of cancels and deadlines.
One of four replicas was down, a limit of 10 was saved, and 100 transfers of 50 were deferred. A later transfer of 1 had no receipt until finality resumed.

**Cause.** Each `REASON_EXPIRED` requeues every entry and halves the send window, which is refilled from the lowest sequence number.
**Fix.** After that refusal, at most every 2 s, one request ignores the window and has up to 4,096 entries in ascending order. Cancels and aborts are selected before the additional transfers.

**Rejected attempt.** A separate retry timer for deferred entries can reorder transfers: a replica gives the same reason to the rest of the round, so the client cannot tell which entries a block deferred.

**Cost.** While entries expire, for any cause, a gateway sends up to 4,096 more every 2 s.

A larger backlog needed [a second fix](#a-full-request-of-deferred-transfers-blocked-the-later-ones).

**Test.** `SubmissionProgressTest.sendsPermittedTransfersInOrderBehindAWindowOfDeferredOnes`.

## A full request of deferred transfers blocked the later ones

**Found by** the work on [the fix for a smaller backlog](#deferred-transfers-blocked-transfers-within-the-limit).
While a gateway limit was not final, a permitted transfer behind 4,096 deferred ones had no receipt.

**Cause.** The periodic request had the lowest 4,096 entries, of which an idle replica queues 2,304. The client could omit none, because `REASON_EXPIRED` does not say which ones a block has deferred.
**Fix.** A replica names those in `deferred_sequences`. The periodic request has the send window, then the entries that no replica has named, in order, and then the named ones that fit.

**Failed attempt.** Sorting the whole request by number passed with mock replicas. A real one filled its queue with the named entries, and refused the others each time.

**Cost.** One new response field. The client passes a new backlog at about 2,300 transfers in 2 s: behind 20,000, a permitted one was saved after 22 s, on four replica processes with one stopped.
The ledger's gap bound of 65,536, and an order relay's window of 32,768, still apply.
**Tests.** `MemberControlsTest.savesAPermittedTransferBehindAFullRequestOfDeferredOnes` and `SubmissionProgressTest.sendsPermittedTransfersBehindAFullRequestOfDeferredOnes`.

## A deferred transfer behind a backlog was never sent again

**Found by** an independent test of [an earlier fix](#a-full-request-of-deferred-transfers-blocked-the-later-ones).
Without finality, three transfers behind 4,200 deferred ones stayed `UNKNOWN` through nine periods that permitted them.

**Cause.** Each periodic request took the deferred transfers from the lowest number.
**Fix.** A request continues after the highest number that the replica has deferred again. A pass has a fixed end, so new transfers cannot keep it from returning to the lowest.

**Cost.** If the backlog exceeds one request, a later deferred transfer can use a renewed limit before an earlier one.
**Test.** `SubmissionProgressTest.retriesADeferredTransferBehindAFullRequestOfDeferredOnes`.

## A relayed key rotation executed, and its caller got only refusals

**Found by** an independent test of the governance client.
One `submitAdminEntries` call had the three entries of a rotation. All were applied, and every replica then answered that they were not signed by a current admin key.

**Cause.** Only the rotation itself was accepted under the replaced key. Any earlier entry in the same call failed the whole request.
**Fix.** Every executed entry is accepted if it has the log's signature, or if a former admin key signed it and the log's copy. A replayed entry has zero bytes in place of a signature, which authenticate nobody.

**Cost.** A request with an invalid signature costs one index lookup, as one with a rotation did.
**Test.** `AdminSequenceTest.returnsTheReceiptsOfEntriesWhoseKeyIsReplacedInTheSameCall`.

An entry that does not execute is [a separate case](#one-refused-admin-entry-hid-the-receipts-of-the-others).

## One refused admin entry hid the receipts of the others

**Found by** an independent test of [the relayed key rotation](#a-relayed-key-rotation-executed-and-its-caller-got-only-refusals).
A `submitAdminEntries` call had a rotation and a later entry of the old key. The rotation was applied, and the call returned no receipt. An entry whose number another one had used had the same effect.

**Cause.** One refused entry fails the whole request, and the library only repeated that request.
**Fix.** `SubmitGovernance` has `admin_lookups`, which returns receipts and submits nothing. After a refusal of several entries, the library looks up each one alone, for up to 2 s at a replica.

**Rejected.** Checking the entries after a failed one would let a caller without a key cause 256 lookups and signature checks in one request. Submitting them singly would execute a part of a refused call.

**Cost.** One new field, which a replica of 0.2.0 refuses. A refused call makes one more request for each entry in each poll, and still returns only at its timeout.
**Tests.** In `AdminSequenceTest`: `returnsTheReceiptsOfARotationThatALaterEntryOfTheOldKeyFollows` and `returnsTheEarlierReceiptOfARefusedCallAndSubmitsNoneOfItsEntries`.

## A replica that accepted no writes hid the receipts of admin entries

**Found by** an independent test of [an earlier fix](#one-refused-admin-entry-hid-the-receipts-of-the-others).
Without a quorum, `submitAdminEntries` with six executed entries and a new one returned no receipt.

**Cause.** The lookups followed only the refusal of an entry, and not that of all writes.
**Fix.** They follow both.

**Cost.** One more request for each entry in each poll of such a call.
**Test.** `AdminSequenceTest.returnsTheEarlierReceiptWhileNoReplicaAcceptsWrites`.
