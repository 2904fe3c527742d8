# A new trust anchor kept a late node on the old release

**Found by** an independent test of the operator's tools.

**How it showed.** A bank was left out of an upgrade. After a later committee change it installed the new anchor, as the manual advises, and staged the release. Its node stayed in `SYNCING`, and the new release refused to start without an approval.

**Cause.** Every committee change after the approval counted as its revocation, also one that the new release had made. The node therefore ignored the seats that had switched.

**Fix.** A node follows more than `f` seats that have committed or switched, whatever the approval's epoch. The approval must still have the signatures of an admin quorum. A later release that is started directly asks the seats, which also frees a node of 0.4.0. See [Ordering an upgrade](../ordering-upgrades.md).

**Tests.** `followsTheOtherSeatsAlthoughItKnowsACommitteeChangeAfterTheApproval` in the simulator's `StagedUpgradeTest`, the observer in the `StagedUpgradeTest` of `cli`, and `scripts/test-upgrade`.
