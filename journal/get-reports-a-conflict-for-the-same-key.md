# `transfer get` reports a conflict with a cancel of the same key

**Found by** an independent test, and reproduced with the library on mock replicas.

**How it showed.** A standby had a key pending, and another journal cancelled that key under the same sequence number. The standby finished the key as `CANCELLED`. `SequenceAssignments.findConflictingOrder` then reported a conflict for that number, for which `transfer get` prints `UNKNOWN`.

**Cause.** The standby did not send the cancel, so it stores a superseded record before the imported cancel answers the key. `hasOtherOutcome` treats every superseded record as a conflict, and that record has no key to compare with the cancel's key hash.

**Status.** Open, with no fix attempted. The result by idempotency key is correct.

**Test.** The expected failure `SequenceAssignmentsTest.findsNoConflictWithAnotherJournalsCancelOfTheSameKey`.
