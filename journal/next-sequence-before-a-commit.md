# A survey of sequence numbers failed on a healthy cluster

**Found by** a rare failure of `LostJournalTest`, and then by an independent test of the client library: while a gateway sent 50 transfers a second under wide-area delays,
`findNextSequence` failed in 26 of 31 calls, some of which blamed an honest replica. Journals, order relays and `PredecessorCheck` use the same `SequenceSurvey`.

**Cause.** A replica's used numbers include those of uncommitted blocks, and a high number counts only with a receipt. The survey discarded the answers of replicas at different heights one after another, or found no receipt for the agreed number.

**Failed attempt.** `findNextSequence` repeated the whole survey. That helped only after the gateway's last transfer, because each new survey had new uncommitted numbers.

**Fix.** The survey keeps its answers. While it lacks a quorum of proven ones or the highest number's receipt, it verifies all of them again every 100 ms, up to 5 s after its start. The rules for a proof are unchanged.
It does not wait inside each proof, where one false answer would delay every survey by 5 s: a proven quorum completes it at once.

**Cost.** A survey that cannot get a proven quorum, because a number never commits or more than `f` replicas are faulty or down, ends up to 5 s later.

**Test.** `SequenceSurveyTest`, and `NextSequenceTest.waitsForTheReceiptOfANumberInAnUncommittedBlock`.
