# A command before the upgraded application stopped it, or removed its order

**Found by** an independent test of the upgrade fixes.

**How it showed.** The application retained 300 orders, and `transfer pending` opened its journal first. An expired own cancel then stopped the application too. A pending order that equalled an expired one left the journal.

**Cause.** The old formats store no retention, so the command compared 1,000,000 numbers. A refused key was removed even if it was held.

**Fix.** A client ignores a possibly own imported cancel outside its retention. A held ambiguous key stays open until it is repeated or cancelled.

**Cost.** That key does not resume by itself: it could pay twice once the ambiguous transfer has expired. The command still stops at the cancel until the application has opened the journal.

**Test.** `JournalUpgradeImportTest.ignoresOnlyAPossiblyExpiredCancelOutsideTheRetention` and `keepsAHeldAmbiguousKeyOpenUntilItIsRepeated`, and the expected failure `resumesAHeldKeyWhoseEqualTransferIsOutsideTheRetention`.
