# Pruning made omitted events permanent

**Found by** an independent test of the feed. Another bank's replica omitted a credit and its return. The reconciliation had no difference, the bank pruned, and both were never booked.

**Cause.** `pruneEvents` raised the pruned height beyond what the bank's own replica had confirmed, so the relay skipped the events when the feed went back for them.

**Fix.** It stops at the confirmed height. The cost is that rows stay while the own replica is away.

**Test.** `FeedRelayTest.prunesNoHeightThatItsOwnReplicaHasNotConfirmed`.
