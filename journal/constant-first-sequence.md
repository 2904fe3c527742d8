# A constant first sequence let a cancelled order be paid

**Found by** an independent test of the journal's gap and upgrade fixes.

**How it showed.** A host set first sequence 100 at every start. A client without a journal then finally cancelled an order as number 1, and the host paid the repeat.

**Cause.** The first sequence acknowledged every cancel below it, also those sent after the user had chosen it.

**Fix.** It acknowledges no cancel if the journal had passed it before the check, and the log has passed it too. The comparison after an upgrade is exempt.

**Failed attempt.** Comparing with the journal alone refused a valid acknowledgement if a pending order had a number above the log.

**Rejected.** Comparing with the gap's end: the first acknowledgement is above it, and would cover all later cancels.

**Cost.** If a start is interrupted after it has imported entries above its first sequence, the next one can stop again and name a higher number.

**Not covered.** A journal that has stored no number from its first sequence on still accepts every cancel below it. It cannot tell which ones the user knew.

**Tests.** `UnfencedSenderTest.stopsAtALaterCancelWithAnUnchangedFirstSequence` and `SequenceGapTest.stopsAtEachCancelInTheGapUntilItIsAcknowledged`. `SequenceGapTest.stopsAtALaterCancelBelowAnUnusedFirstSequence` is expected to fail: the cancel executes between two starts of a client that has sent nothing, and the repeat is paid.
