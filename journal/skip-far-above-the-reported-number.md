# A mistyped skip cannot be undone

**Found by** a review of [the skip beyond the gap bound](skip-beyond-the-gap-bound.md), and shown with mock replicas.

**How it showed.** After `skipSequences` with 10^12 in place of 3, the relay began to cancel every skipped number, and the next order waited for that.

**Cause.** The table accepted any number, and the ledger's gap bound makes each skipped one cost an entry.

**Fix.** `skipSequences` throws `IllegalArgumentException`, before any write, for a number more than 131,072 above both `next_sequence` and `lost_sequence`.
The exception's number can be any distance above those, so a relay stores one beyond that limit in `lost_sequence` before it throws.

**Rejected.** Accepting only a stored number would refuse a skip that no relay has reported to this database, such as that of a relay of 0.2.0. Lowering the number afterwards would renumber orders that are already signed.

**Cost.** A mistake within the margin is accepted, and costs up to 131,072 cancels. A larger skip first needs a run of a current relay on that database.

**Tests.** In `OrderRelayTest`: `sendsNoCancelsAfterASkipFarAboveTheReportedSequence` and `acceptsAFarSkipOnlyAfterARelayHasReportedIt`.
