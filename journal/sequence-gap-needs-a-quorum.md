# A journal with a gap needs a quorum after 2 s without a receipt

**Found by** an independent test of the journal's gap and upgrade fixes.

**How it showed.** A client with first sequence 5 reached 2 of 4 replicas. After 3 s without a receipt, an order had no outcome for 40 s, until the links returned.

**Cause.** Only a survey shows whether an unfenced sender has used the gap. A claim cannot replace it.

**Status.** Open, with no fix attempted. Sending without the survey could pay twice. Consuming the gap would fill the log with aborts after a mistyped first sequence.

**Test.** The expected failure `SequenceGapTest.paysThroughTwoReplicasAfterAnIdleInterval`.
