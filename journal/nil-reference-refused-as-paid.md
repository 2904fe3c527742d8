# A standby reported a new order without a reference as paid

**Found by** an independent record of clients' requests.

**How it showed.** One journal paid a transfer with the nil reference. On a standby, every other order with the nil reference got the exception that the manual explains as "The order is paid".

**Cause.** All such transfers counted as having one reference. The log cannot show whether the order is new, or a repeat with other values, such as a recomputed deadline.

**Fix.** The refusal is an `AmbiguousTransferException`. It says that the order was not sent, and that a reference lets it pass.

**Failed attempt.** Matching only equal values ended the refusals, and paid a repeat with a recomputed deadline twice, which 0.2.0 had refused.

**Cost.** As in 0.2.0, such a standby sends no new key without a reference until each imported payment without one has been repeated, or has left the retention.

**Test.** `JournalUpgradeImportTest.refusesOtherValuesWithoutAReferenceUntilTheImportedTransferHasAKey`. It replaces a test of the failed attempt, and `answersOneKeyWithATransferWithoutAReference` now expects the refusal first.
