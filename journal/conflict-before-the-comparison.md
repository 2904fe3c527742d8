# A paid key keeps its conflict if it is repeated before the upgrade's comparison ends

**Found by** an independent test of the journal's upgrade. A journal of 0.1.0 opened with no replica reachable, and the application repeated a key with a sequence conflict whose order another journal had paid.
After the links returned, the key failed with `SequenceConflictException`, with and without a reference. The manual promises that payment or `AmbiguousTransferException`. A new key with equal values got the old payment, so no double payment was seen.

**Cause.** `SubmissionRegistry.findByKey` restores the final entry while the journal is incomplete, and nothing resolves the key again.

**Not fixed.** Proposed and untried: while unverified numbers remain, defer a historical conflict until the check ends, and then resolve the key again.

**Test.** `JournalUpgradeTest.returnsThePaymentOfAConflictingKeyRepeatedBeforeTheComparison`, with `@ExpectedFailure`. It covers the transfer with a reference.
