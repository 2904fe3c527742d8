# An uncompacted journal of 0.2.0 paid twice

**Found by** an independent test of the upgrade fixes.

**How it showed.** Under 0.2.0, one journal started at number 100, and another then paid a key as number 1. After the upgrade, the first paid that key again.

**Cause.** An uncompacted journal of format 2 was not compared with the log, but 0.2.0 counts the numbers below `setFirstSequence` as known.

**Fix.** It is exempt only if its file has an order or an imported entry for every known number. An own cancel of a bare number does not count, because that number can have another journal's payment.

**Cost.** A journal with such a number needs the old receipts once.

**Test.** `JournalUpgradeImportTest.importsAMissingPaymentIntoAnUncompactedSecondFormat`.
