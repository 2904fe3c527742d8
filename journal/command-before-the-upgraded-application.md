# A command before the upgraded application holds an unrelated order, or stops

**Found by** an independent test of the journal's gap and upgrade fixes.

**How it showed.** `transfer pending` opened a compacted journal of 0.2.0 before its application, which retained 1000 orders. After an expired own payment without a reference, a pending order without one did not resume until it was repeated, although its amount differed. After an expired own late transfer, the command exited with 3.

**Cause.** The old formats store no retention, so the command compares 1,000,000 numbers. It cannot tell the journal's expired entries from another journal's.

**Status.** Open, with no fix attempted: ignoring those entries could pay twice, or pay a cancelled order. Open the journal with the application first.

**Tests.** `UpgradeRetentionTest` has an expected failure and a control for each.
