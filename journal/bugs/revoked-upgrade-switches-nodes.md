# Nodes switched to a revoked release

**Found by** the design's own notes, and shown on real processes by an independent test of the operator's tools.

**How it showed.** One of four seats decided the revoking committee change, and `proposal submit` exited with 0. The other three had voted for it, and crashed before they read the last vote. They then got the revoked approval and switched. The fourth stayed, and writes stopped.

**Cause.** A seat claimed an approval until it had *adopted* the revocation, although it had already voted for it.

**Fix.** A seat accepts no approval while it holds a committee change, and a second round makes the switch all or nothing. [Ordering an upgrade](../ordering-upgrades.md) has the options and the cost.

**Tests.** In the simulator's `StagedUpgradeTest`: `keepsItsReleaseIfTheApprovalArrivesBetweenTheRevokingDecisionAndItsAdoption` and `endsOnOneReleaseIfTheApprovalRacesWithItsRevocation`. The first version of the former only delayed the deciding seat's link, and the others finished the change by themselves. It now drops that seat's commit vote.

Two older tests expected a node to stop signing on a revoked approval. They now expect that it confirms no version, and still that it keeps its release and signs.
