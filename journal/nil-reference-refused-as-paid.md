# A standby reported a new order without a reference as paid

**Found by** an independent record of clients' requests.

**How it showed.** One journal paid a transfer with the nil reference. On a standby, every other order with the nil reference got the exception that the manual explains as "The order is paid".

**Cause.** All such transfers counted as having one reference. The log cannot show whether the order is new, or a repeat with other values, such as a recomputed deadline.

**Fix.** The refusal is an `AmbiguousTransferException`. It says that the order was not sent, and that the key's derived reference lets it pass.

**Failed attempts.** The message first advised any reference. An independent test followed that, and the first host then resumed its pending copy and paid again. Matching only equal values ended the refusals, and paid a repeat with a recomputed deadline twice, which 0.2.0 had refused.

**Cost.** As in 0.2.0, such a standby sends no new key without a reference until each imported payment without one has been repeated, or has left the retention.

**Test.** `JournalUpgradeImportTest.refusesOtherValuesWithoutAReferenceUntilTheImportedTransferHasAKey`. It replaces a test of matching only equal values, and `answersOneKeyWithATransferWithoutAReference` now expects the refusal first.
`NilReferenceTest.paysOnceIfAStandbyUsesTheAdvisedReference` covers the advice.

**Still open.** Each such key reads all imported transfers without a reference, so 20,000 repeats take over a minute, as in 0.2.0 (`readsNoAnsweredTransferWithOtherValues`). An index under both hashes and a count of the unanswered ones would end that.
