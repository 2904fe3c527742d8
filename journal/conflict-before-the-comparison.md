# A paid key keeps its conflict if it is repeated before the upgrade's comparison ends

**Found by** an independent test of the journal's upgrade. A journal of 0.1.0 opened with no replica reachable, and the application repeated a key with a sequence conflict whose order another journal had paid.
After the links returned, the key failed with `SequenceConflictException`, with and without a reference. The manual promises that payment or `AmbiguousTransferException`. A new key with equal values got the old payment, so no double payment was seen.

**Cause.** `SubmissionRegistry.findByKey` restored the final entry while the journal was incomplete, and nothing resolved the key again.

**Fix.** While the journal is incomplete, the repeat of a key with a known conflict or an unverified number waits. It is resolved when the journal is complete, before the new keys.

**Cost.** The repeat of such a key has no result before the whole comparison has ended, also if it has no conflict.

**Tests.** In `JournalUpgradeTest`: `returnsThePaymentOfAConflictingKeyRepeatedBeforeTheComparison` and `decidesRetainedKeysThatAreRepeatedBeforeTheComparison`.
