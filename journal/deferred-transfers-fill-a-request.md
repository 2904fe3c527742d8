# A full request of deferred transfers blocked the later ones

**Found by** the developer of [the fix for a smaller backlog](deferred-transfers-block-permitted-transfer.md).

**How it showed.** While a gateway limit was not final, a permitted transfer behind 4,096 deferred ones had no receipt.

**Cause.** The periodic request had the lowest 4,096 entries, of which an idle replica queues 2,304. The client could omit none, because `REASON_EXPIRED` does not say which ones a block has deferred.

**Fix.** A replica names those in `deferred_sequences`. The periodic request has the send window, then the entries that no replica has named, in order, and then the named ones that fit.

**Failed attempt.** Sorting the whole request by number passed with mock replicas. A real one filled its queue with the named entries, and refused the others each time.

**Cost.** One new response field. The client passes a new backlog at about 2,300 transfers in 2 s: behind 20,000, a permitted one was saved after 22 s, on four replica processes with one stopped.
The ledger's gap bound of 65,536, and an order relay's window of 32,768, still apply.

**Tests.** `MemberControlsTest.savesAPermittedTransferBehindAFullRequestOfDeferredOnes` and `SubmissionProgressTest.sendsPermittedTransfersBehindAFullRequestOfDeferredOnes`.
