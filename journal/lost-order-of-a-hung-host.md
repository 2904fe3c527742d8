# A hung host paid a lost order after the operator had added it again

**Found by** an independent test of the order relay on real processes with PostgreSQL.

**How it showed.** The sending host hung with an order, and a restore lost that order. Another host threw `JournalBehindException`.
The statement had no payment, so the operator called `skipSequences` and added the order again. The hung host resumed and paid both.

**Cause.** A relay threw without a claim, so the hung host's token stayed current after the operator had read the statement.
Its session also outlasted the skip, which ends the check for lost orders below that number.

**Fix.** A session that finds a loss stops sending and claims with a token that signs nothing. It throws once that claim is final, with a number that covers the log up to the claim.
A token that has signed an order never claims again, so every earlier sender is fenced for good. A session also ends when `skipped_sequence` changes.
Without a final claim after 10 s the relay still throws, so that an outage of the log does not hide the loss. The number is then 0, so the procedure skips nothing and the next run throws again.

**Rejected.** Ending the session at the skip is not enough: the hung host's network thread sends before its relay polls. A claim after the skip comes too late for the statement. A saved claim can be on a fork's losing side.

**Cost.** Each exception costs a claim and comes up to 10 s later. The operator can continue only while blocks become final. The tables are unchanged.

**The claim alone was not enough.** It does not own the unused numbers below the highest used one, so a recovery could replay a lost order from the other side of a fork into such a gap. A review found that, and a test with mock replicas showed it.
The fence now cancels those numbers too. An open order that has one ends as `SUPERSEDED`, and must be added again.

**Tests.** In `OrderRelayTest`: `paysALostOrderOnceIfItsPausedSenderResumesAfterTheSkip`, `paysALostOrderOnceThatARecoveryWouldReplayIntoAGap`, `reportsNoSequenceToSkipUntilItsClaimIsFinal` and `stopsSendingALostOrderAfterASkipThatNoRelayHasReported`.
