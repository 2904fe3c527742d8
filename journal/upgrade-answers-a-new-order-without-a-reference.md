# A new order without a reference got an old payment's receipt

**Found by** an independent test of the upgrade fixes.

**How it showed.** A gateway of 0.1.0 lost its journal and continued with `setFirstSequence`. After the upgrade, a new order with the nil reference was `APPLIED` with the receipt of an equal old one, and was not paid.

**Cause.** The comparison imported the skipped transfer like a standby's, which answers the first equal key.

**Fix.** Each transfer without a reference that the comparison imports refuses equal keys with `AmbiguousTransferException`. Other values have [their own rule](upgrade-pays-a-changed-repeat-without-a-reference.md). Limiting the refusal to numbers below `setFirstSequence` was rejected, because an application need not set it twice.

**Cost.** A true repeat gets the payment's sequence number and no receipt. An equal new order needs a reference while the transfer is retained.

**Test.** `JournalUpgradeImportTest.refusesOnlyTheValuesOfASkippedTransferWithoutAReference`. It replaces `answersOneKeyWithATransferWithoutAReference`, which required the false receipt from the same journal and log.
