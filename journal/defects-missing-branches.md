# Evidence of a fork was dropped if it was incomplete

**Root cause.** The code expected a fork's certificates, blocks and proofs to arrive together. A certificate without its blocks, a final receipt without a commit certificate, or a displacement without culprits was discarded, so "not held" became "nothing changed".

**What prevents it.** Replicas store and gossip such certificates, and mark every list that depends on them as incomplete. The signed decision proves a displacement even without culprits.

## A conflicting final receipt was ignored

**Found by** an independent test of the core. With four of seven faulty, a replica accepted a final receipt for a height at which it had committed another block, and kept saving transfers.

**Cause.** Only block votes reached `ForkDetector`. The finalizer and the checkpointer dropped a `CONFIRM` certificate of another block.
**Fix.** Such a certificate of the current epoch is a conflict, from a receipt or from gossip, at once or when the chain reaches its height. It is stored and gossiped as the cause of the freeze.

**Options and wrong guesses.** Keeping only the first conflict would have lost a later commit certificate, which alone yields proofs. So that one replaces it.

**Cost.** One lookup for each gossiped `CONFIRM` certificate.
**Test.** `PresentedCertificateTest.freezesOnAConflictingConfirmation`.

## A receipt far above the tip stopped a side without a proof

**Found by** an independent test of the core. A saved receipt of the other side of a fork, over 64 blocks ahead, left a side in `NO_QUORUM` for good, with "writes resume by themselves".

**Cause.** The certificate became the committer's target, and the replica waited for headers that no peer had.
**Fix.** `UnreachedCertificates` stores it. It reaches consensus only with its header, so the chain grows until it passes the height or rank, which shows the conflict. After 10 s the replica refuses writes and names a possible fork. A certificate from a peer still becomes the target; it is then retained and gets the same status.

**Options and wrong guesses.** The first fix let a replica vote again when its target was unavailable. The side still stopped: the certificate spread as a view entry, and the twins saw their own signatures and stopped signing.

**Cost.** A receipt no longer starts a catch-up before its header arrives. If the certificate comes in a single peer message, the side stays stopped until the sides meet.
**Test.** `PresentedCertificateTest`.

## A presented receipt's branch was missing from every list

**Found by** independent tests of the auditor's tools and of storage.
A recovery missed a branch whose one honest holder was cut off. The credited bank presented its receipt, and `transfer reversals`, the console and the bundle
all said that nothing had changed. When the holder returned, `incident show` kept its zero, and the console showed no payments because the cause was not `FORK`. A backfilling replica served an empty list too.

**Cause.** `BranchRegistry` dropped a late certificate whose blocks were missing, so "not held" became "none". The operator API did not store the certificate. The summary's cache was keyed by
the certificates and not by the readable branches, and the cause looked only at the decision.
**Fix.** The listing keeps such certificates, and every reader takes them from it: the feed says that reversals remain, the command writes what it has and exits with 3, the console marks the table and the figures and
refuses the downloads, and a bundle carries the certificates (format 3). A replica that has not backfilled the incident's epoch refuses. A presented reversal proof also presents its receipt.

Refusing the feed, as for a branch of the decision, was rejected: a closed epoch's keys can invent a certificate, and would stop every feed for good.

**Cost.** Those keys can still mark an incident's lists as incomplete. The presented receipt has no row of its own until its block arrives.
**Test.** `MissedBranchTest`. Its first two receipts, with ranks outside the displaced branch, proved their honest signers faulty, as the protocol intends.

## Lists were complete without a lost branch

**Found by** an independent test of the core.
A receipt of a lost branch, above the winner's tip, was presented. `transfer reversals` exited with 0 and an empty list, and the incident had no `incomplete_reason`.

**Cause.** The lists read the late certificates. Only the replica that took a receipt stored one at once, and not if it was above the tip of the open epoch.
Every other path stored it when its blocks had arrived, which for a lost branch is never: gossip, and the retained certificates. The certificate that froze an epoch was dropped when that closed.
**Fix.** `DisplacedCommits` reports each epoch's highest certificate whose blocks are missing, so every replica stores and gossips it. A full document never evicts it. The conflict certificate is retained.
Storing all of them was rejected, because a closed epoch's keys could then cause endless writes.

**Cost.** A list is also incomplete while a gossiped branch is being fetched. An invented certificate marks the lists of all replicas, as presenting it to each already did.
Another replica's list is marked only once the gossip has reached it.
**Tests.** `LaterEpochProofTest.marksTheIncidentOfALostBranchAtEveryReplica`, `MissedBranchTest.marksTheListOfAReplicaThatHasTheCertificateOnlyFromGossip`.

## Lists were complete although a final receipt was displaced

**Found by** a code review. A displaced receipt with a `CONFIRM` certificate was presented, and the lists of changed payments stayed complete. That takes more faulty seats than finality withstands, and the loss of the branch's commit certificates.

**Cause.** A replica stored only `COMMIT` certificates as late ones.
**Fix.** It also stores a displaced `CONFIRM` certificate. That marks its epoch's lists and bundle as incomplete until a branch with a commit certificate contains the block.

**Rejected.** Gossiping it: a checkpoint certificate in a status vouches for its state root, so honest replicas would confirm what retired keys have invented.
Listing a branch from it: the commit certificates of a listed block are not examined, and only those yield proofs.

**Cost.** Only the replicas that get the receipt are marked, and not one whose backfill has yet to reach its height. Retired keys can mark a list in this way too, as with an invented commit certificate.

[A later fix](#a-displaced-final-receipt-marked-only-the-replicas-that-got-it) marks the other replicas too.

**Tests.** `LaterEpochProofTest.marksTheIncidentOfALostBranchThatOnlyAFinalReceiptShows`, `MissedBranchTest.namesTheBranchOfAFinalReceiptInTheBundle`, `RetiredKeyTest.storesAPresentedCheckpointCertificateWithoutNamingItInAStatus`.

## A displaced final receipt marked only the replicas that got it

**Found by** a review of [the lost branch of a final receipt](#lists-were-complete-although-a-final-receipt-was-displaced), and shown in the simulator.
One replica was given a `CONFIRM` certificate of a displaced block that no replica holds. It marked its lists as incomplete, and another replica did not. With a `COMMIT` certificate, both do.

**Cause.** A status was the only message that spread a late certificate, and a `CONFIRM` certificate in it vouches for its state root.
**Fix.** Once a second, a replica sends one of its stored certificates in a `DisplacedConfirmation` message. The receiver verifies it and passes it only to its `BranchRegistry`, never to the checkpointer.
The registry stores it only while that epoch has no other mark. Retired keys can invent any number, and replicas with full documents would otherwise evict and store each other's certificates forever.

**Cost.** One message type in protocol version 3. Retired keys can now mark every replica's lists with an invented `CONFIRM` certificate, as they already could with a `COMMIT` certificate.
A replica still stores no receipt that is presented below its `lowest_height`. It gets the mark from its peers after its backfill, if one of them has it.
**Tests.** `RetiredKeyTest.marksTheListsOfAnotherReplicaAfterACheckpointCertificateIsPresented` failed before. The three cases after it cover a replaced disk, invalid certificates and the bound. It was not run on real processes.

## A lower displaced receipt stopped the gossip of a higher one

**Found by** an independent test of [an earlier fix](#a-displaced-final-receipt-marked-only-the-replicas-that-got-it).
Displaced final receipts of heights 10 and 16 were presented to one replica. At the others, a feed from height 10 called its reversals complete.

**Cause.** A replica dropped a gossiped certificate if its epoch had any mark, but a feed counts only the marks above its start.
**Fix.** It drops one only for a mark that is at least as high. The highest mark of an epoch only rises, so the replicas still stop storing each other's.

**Cost.** One write for each higher certificate.
**Test.** `RetiredKeyTest.gossipsAHigherCheckpointCertificateAfterALowerOne`.

## A bundle without culprits was valid

**Found by** an independent test of the auditor's tools.
The banks that forked epoch 0 published a proof against their own keys, dated epoch 7, and the decision excluded them by it. One of them emptied the unsigned proofs of a bundle, which stayed valid and named nobody.

**Cause.** The verifier dropped every proof of a later epoch, to keep another fork's culprits out, and required no minimum.
**Fix.** The proofs of the signed decision always count. If a saved block is displaced and at most `f` seats are proven, the verdict says `with missing culprits`.
Calling that bundle invalid was rejected, because an honest replica can hold a late branch before its proofs.

**Test.** `LaterEpochProofTest`.

## A future-dated proof left a reversal without culprits

**Found by** an independent test of the core.
The banks that forked epoch 0 published a proof against themselves dated epoch 7, and the decision excluded them by it. Once the honest replicas had new disks, a reverted transfer had no reversal proof.

**Cause.** A reversal counted only proofs up to its epoch. Those were in no epoch record, and gossip compared only the number of proven keys, so a new disk never got them.
If the branch is lost too, no such proof need exist. An incident's `culprits` had the same filter.
**Fix.** Both verifiers count the proofs of the signed decision that closed the epoch, whatever their date, as a bundle already did. Those existed before the epoch closed, so they are not of a later fork.
Replicas serve them from the record. The gossiped count weighs each key by the epochs that its proof covers.

**Cost.** Verifiers and clients of 0.2.0 reject a reversal proof that needs the new rule.
**Tests.** `LaterEpochProofTest`; the vectors `reversal-with-decided-later-proof` and `reversal-with-undecided-later-proof`.

## A reversal that nobody can prove

**Found by** simulator runs with fresh seats and a waiver, and by an independent test of recorded requests on real processes.
A displaced submission stayed `UNKNOWN` for ever. A feed of saved events that had booked it was refused for good.

**Cause.** The library gave up a saved receipt or event only for a proof against `f + 1` seats, and a replica can list reversals only from the displaced blocks.

**No proof need exist.** Five honest seats of seven save a transfer and are destroyed. Three fresh seats and a waiver close the epoch without it.
No key has broken a rule, so any proof would name an honest replica. Keeping more certificates with a receipt does not change that.

**Fix.** The epoch record proves the displacement without culprits.

- A gateway accepts that once `f + 1` seats have each found too few culprits for 30 s, so faulty ones cannot withhold a proof that exists. It reports the reversal and submits the same number again.
- A replica that has lacked a cursor's blocks or culprits for 30 s says so, and `readBatch` throws `LostBranchException` with a height and a cursor. Only a trusted replica can cause that.
  The height is the cursor's final one, which other banks' replicas can no longer raise.
- That left a program stopped that did not catch the exception, as the test on real processes still showed. So a feed keeps the receipts of its newest 16,384 events that are not final, and presents them to its replica one by one.
  It delivers the resulting reversals in an ordinary batch, and goes back to the final height with `mayRepeat`. It tries that as soon as every replica has refused; reversals without culprits wait for the replica's 30 s.

**Rejected.** With a new field in the batch, programs that ignore it would credit a resubmitted transfer twice. A cursor with every receipt that is not final would grow without bound in a fork.

**Cost and limits.** Without culprits, both wait at least 30 s. A feed that was opened after it delivered the events, or has more of them, still throws: only the program has them then, and continuing would credit a resubmitted transfer twice.
`FeedRelay` books only final events, and is not affected. A final feed has no reversals of a lost block, because no replica has its entries.
**Tests.** `UnprovenReversalTest`, and `EventFeedTest` for false claims. The simulator now checks orders and books in these runs, and `LostBranchRunTest` the whole feed.
In such an epoch the testbed requires the final feed's reversals for every block that a replica has listed (`FeedCheckTest`).

## A feed that left a lost branch omitted the reversals of lower branches

**Found by** a review of [the reversals of a lost branch](#a-reversal-that-nobody-can-prove), and reproduced on in-process nodes.
After `LostBranchException`, the feed never reported a reverted transfer and a reverted cancel of another displaced branch, which ended at the feed's final height.
It had not delivered those as events, so balances were right. A feed that continues from its own receipts used the same cursor.

**Cause.** The new cursor had the final height as `start_height`, and a replica omits every branch that ends at or below that.
**Fix.** The cursor keeps its `start_height` and its progress in each branch, and only its position goes back. Replicas need no change.

**Limit.** Cancels and admin entries in blocks that no replica holds still have no reversal in a feed: only their sender has a receipt.

**Test.** `FeedReversalTest.deliversTheReversalsOfALowerBranchAfterALostBranch`. It waits for the replica's 30 s.

## Reversals for a revoked gateway or a suspended bank

**Found by** an independent test of recoveries. A gateway saved a transfer on the losing branch, and the winner revoked its key or suspended its bank.
The replay reverted the transfer, and `onReversal` was never called.

**Cause.** The library called it only when the submit stream delivered a new receipt. A revoked key cannot look one up, and a suspended bank's transfer has none.
**Fix.** `ReversalResolver` presents each such receipt with `SubmitReceipt`, which needs no key. It starts when a replica refuses the key or the bank, and otherwise after 60 s.
A current receipt in the answer continues the submission as a lookup would. If `f + 1` replicas have none, the listener gets the proof without one, and again if a receipt follows.

**Rejected.** Reporting the displacement at the first refusal. A proof without a current receipt says `REVERTED`, which is false for a revoked gateway whose transfer the replay applied,
and one faulty replica could cause it.

**Cost.** None while lookups work. Otherwise one call for each receipt, or `f + 1` without a current receipt, at up to 64 calls a second for each client.
**Test.** `RefusedGatewayReversalTest`.
