# A wiped node stayed on a release that was started too early

**Found by** an independent test of staged upgrades.

**How it showed.** A node with empty directories was started with the next release before the upgrade. The seats refused it. When its operator moved the link back, the old release started the next one as its child, so the node did not sign until the others had switched.

**Cause.** Without `active.json`, a release asked for no approval, and recorded itself as the owner of the state.

**Fix.** At a node's first start, the release asks the seats. It exits with 2, before it writes anything, if more than `f` run an earlier protocol version and at most `f` run its own.

**Cost.** A first start waits for the seats' answers, or for the timeout of those calls. A node that reaches no seat must start, because every node of a new chain does. [The manual](../../docs/upgrade.md#if-something-fails) keeps the remedy for that case.

**Test.** `returnsToTheSeatsReleaseIfANewNodeWasStartedWithTheNextOne` in the `StagedUpgradeTest` of `cli`.
