# A faulty replica could make a feed repeat a reversal without `mayRepeat`

**Found by** reading the feed. Only tests with mock replicas have shown it.

**How it showed.** A replica delivered a reversal, proved 128 other displaced tips, and sent the reversal again in the next call. Each block of a displaced branch has a certificate, so a branch of 129 blocks suffices.

**Cause.** A cursor keeps 128 segments that no decision lists, and forgot that it had dropped one.

**The same mistake.** The feed assumed that two listed segments have no block in common. The certificate of one can cover a block of the other, so a replica could send that block under both tips.

**Fix.** In either case the tracker sets the cursor's `withdrawal_epoch`, as the compaction of a cursor already did. Later reversals of the closed epochs then have `mayRepeat`. Refusing further segments instead would let a faulty replica block a true late branch.

**Tests.** `FeedDispositionTest.marksARepeatAfterAReplicaHasEvictedItsSegment` and `marksARepeatUnderTheTipOfAnotherListedSegment`.

**Cost.** One pass over the decisions' segments for each batch with reversals. The cursor's format is unchanged.
