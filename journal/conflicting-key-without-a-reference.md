# A paid order without a reference kept its sequence conflict

**Found by** an independent test of the upgrade fixes.

**How it showed.** A key had a conflict under 0.1.0, and another journal had paid its order. After the upgrade it still failed with `SequenceConflictException`, which permits another payment.

**Cause.** Only a conflicting key with a reference was resolved again.

**Fix.** One without a reference gets `AmbiguousTransferException` if an imported transfer can be its order.

**Cost.** It gets no receipt, because the transfer can be another key's.

**Test.** `JournalUpgradeImportTest.refusesAConflictingKeyWithoutAReferenceThatMayBePaid`.
