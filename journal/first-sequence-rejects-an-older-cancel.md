# A first sequence does not acknowledge an older cancel

**Found by** an independent test of the client library.

**How it showed.** Both cases only stop the client. They are regressions from [the rule for a constant first sequence](constant-first-sequence.md).

- A standby's error advised first sequence 3. The active host paid another order, and a second start of the standby advised 4. First sequence 3 then failed for the same cancel.
- `transfer pending` upgraded a journal and imported its own expired cancel. The application, with a lower retention and a constant first sequence, then failed to open. Without a first sequence it opened.

**Cause.** `JournalCheck.hasPassedFirstSequence` counts numbers that a failed check has imported. `streamUnexplainedCancels` keeps an expired cancel below the first sequence, which `isCancelAcknowledged` rejects.

**Status.** Open, with no fix attempted. The first case needs the advised number stored with each cancel. For the second, filtering by `isCancelAcknowledged` was rejected on review: an omitted cancel holds no keys, so [a cancelled order could resume](acknowledged-cancel-outside-the-retention.md).

**Tests.** In `CancelAcknowledgementTest`, the expected failures `acceptsTheAdvisedFirstSequenceAfterASecondFailedCheck` and `ignoresAnExpiredCancelBelowAConstantFirstSequence`.
