# An order without a reference was paid after a cancel request

**Found by** an independent test of standby journals, on real processes.

**How it showed.** A host stored an order without a reference and its cancel request, and was killed. A standby paid another such order. On the first host, `cancel --all` exited with 1 and then with 0. The application repeated both orders, and the first was paid.

**Cause.** `SubmissionRegistry.decideUnnumbered` removed every refused key. This refusal ends once the imported transfer answers another key, and the repeat was then a new order.

**Fix.** The futures still fail, but the journal keeps the entry with its cancel request. The key's next submission inherits both. After a restart the key is held until it is repeated or cancelled. A key whose refusal cannot end within the retention still leaves the journal.

**Not attempted.** Sending the cancel at once could report `CANCELLED` for an order that the standby paid with a recomputed deadline.

**Cost.** The key stays pending, and each `cancel --all` exits with 1, until every imported payment without a reference has answered a key or left the retention. In the second case a repeat sends the cancel, although the expired payment can be this order (`refusesACancelAfterTheImportedTransferHasExpired`, an expected failure). Keeping the refusal would leave the key pending for good; that was not built. After a restart the key accepts only its stored values.

**Not covered.** A key that equals a payment without a reference, which an upgraded journal had skipped, leaves the journal with its cancel request. The error advises a new reference, and a repeat with one pays. An independent test found this on real processes. `RefusedResumedKeyTest.retainsACancelRequestIfASkippedPaymentIsEqual` is the expected failure.

**Tests.** In `NilReferenceTest`: `keepsTheCancelRequestOfAnAmbiguousKey`, `refusesACancelInEveryProcessUntilTheImportedTransferHasAKey` and `finishesARefusedCancelThatIsRepeatedWithOtherValues`. `JournalUpgradeImportTest.keepsARefusedCancelOnlyIfAFirstSequenceCanEndTheRefusal` covers a payment that an old journal skipped.
