# Pruning made omitted events permanent

**Found by** an independent test of the feed. Another bank's replica omitted a credit and its return. The reconciliation had no difference, the bank pruned, and both were never booked.

**Cause.** `pruneEvents` raised the pruned height beyond what the bank's own replica had confirmed, so the relay skipped the events when the feed went back for them.

**Fix.** It stops at the cursor's oldest anchor, to which the feed returns if the own replica is proven faulty. The cost is the rows of the last 16,384 to 32,768 confirmed blocks.

**Test.** `FeedRelayTest.prunesNoHeightThatItsOwnReplicaHasNotConfirmed`.
