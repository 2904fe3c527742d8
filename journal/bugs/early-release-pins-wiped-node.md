# A wiped node stays on a release that was started too early

**Found by** an independent test of staged upgrades. It is not fixed.

**How it shows.** A node with empty directories is started with the next release before the upgrade. The seats refuse it. When its operator moves the link back, the old release starts the next one as its child, so the node does not sign until the others have switched.

**Cause.** Without `active.json`, a release asks for no approval, and records itself as the owner of the state.

**Remedy.** [The manual](../../docs/upgrade.md#if-something-fails) has the steps, after which the node signed again. A fix would refuse such a start if more than a third of the seats run a lower protocol version.

**Test.** `returnsToTheSeatsReleaseIfANewNodeWasStartedWithTheNextOne` in the `StagedUpgradeTest` of `cli`, an expected failure.
