# A mistyped skip cannot be undone

**Found by** a review of [the skip beyond the gap bound](skip-beyond-the-gap-bound.md), and shown with mock replicas.

**How it showed.** After `skipSequences` with 10^12 in place of 3, the relay began to cancel every skipped number, and the next order waited for that.

**Cause.** The table accepts any number, and the ledger's gap bound makes each skipped one cost an entry.

**Not fixed.** The table has no bound to check against. The exception's number comes from the log and from each host's file, and can be any distance above the table's.
Storing it would refuse a skip that no relay has reported to this database, which version 0.2.0 allows. Lowering the number afterwards would renumber orders that are already signed.
No order is paid twice. The bank can revoke the gateway, and continue with another one.

**Test.** The expected failure `OrderRelayTest.sendsNoCancelsAfterASkipFarAboveTheReportedSequence`.
