# An upgraded journal paid a changed repeat without a reference twice

**Found by** an independent test of the upgrade fixes.

**How it showed.** Under 0.1.0, one journal paid a key with the nil reference, and another continued with `setFirstSequence`. After the upgrade, the second repeated the key with a deadline and paid it again. So did an uncompacted journal of 0.2.0 with a gap.

**Cause.** Since [the fix of a false receipt](upgrade-answers-a-new-order-without-a-reference.md), each such transfer counted as possibly the journal's own, and matched only equal values. For a journal of 0.1.0 that was a regression.

**Fix.** A skipped payment gets a second record, which every order without a reference finds. It refuses other values, also of an open key, and still answers no key.
One from before the old journal's last compaction can be an expired own one. Its record counts only within the retention's count, where an own transfer is missing only if the upgrade has raised the retention.
Outside that count, or below `setFirstSequence`, it matches its accounts and amount with any deadline.

**Cost.** After such a payment, every new key needs a reference until `setFirstSequence` acknowledges it or it expires. That includes a journal's own expired payment if the upgrade raises its retention. The record takes 96 bytes. A new order that differs from a possibly own payment only in its deadline needs a reference too.

**Failed attempt.** The first fix exempted every payment from before the last compaction, and so paid a repeat with another amount or account.

**Tests.** `sendsNoRepeatWithAnotherAmountOfAPossiblyExpiredTransfer`, `paysOtherValuesOnlyIfAPossiblyExpiredTransferIsOutsideTheRetention`, `sendsNoRepeatWithADeadlineOfASkippedTransferWithoutAReference` and `refusesOtherValuesUntilASkippedTransferWithoutAReferenceIsAcknowledged` in `JournalUpgradeImportTest`.
`refusesOnlyTheValuesOfASkippedTransferWithoutAReference`, `refusesOnlyTheValuesOfAPossiblyExpiredTransferWithoutAReference` and `paysAnOpenKeyWithoutAReferenceAndWithOtherValues` required the second payment from the same journal and log. They keep their assertions, and now acknowledge the skipped number.
