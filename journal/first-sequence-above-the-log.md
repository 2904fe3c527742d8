# A standby with a first sequence above the log pays a cancelled key

**Found by** an independent test of the journal's upgrade. A standby opened with `setFirstSequence(100)` on an unused gateway. The active host then paid a transfer without a reference and finally cancelled a key, both below number 100.
The standby repeated both: it paid the cancelled key, and the transfer a second time. It recognized a transfer with a reference. A journal of 0.2.0 with that gap does the same if it is converted before the other host sends.

**Cause.** `JournalCheck.finishCheck` counts the numbers below `firstSequence` as known, so the other host's claim causes only a reimport. On a reimport, `importWindow` keeps only transfers with a reference, and drops cancels, aborts, reservations and other transfers.

**Not fixed.** Proposed and untried: a reimport drops only what the journal has itself submitted (`ClientJournal.isOwnTransfer`, `SubmittedSequences`).

**Tests.** `answersAKeyCancelledBelowTheStandbysFirstSequence` and `paysATransferWithoutAReferenceOnceBelowTheStandbysFirstSequence` in `JournalFailoverTest`, both with `@ExpectedFailure`.
