# Nodes with a new disk forgot the upgrade's approval

**Found by** an independent test of the operator's tools.

**How it showed.** One of four nodes was down during an upgrade, and two others then replaced their data disks. The late node reached every seat, and never switched. A second `proposal submit` exited with 0 and sent nothing.

**Cause.** A late node learns of an upgrade from the approval with which a peer refuses its connection. That was only in the data directory, and replicas neither sent nor accepted the approval of their running version.

**Fix.** They now do both, on every new connection, and `proposal submit` sends it again. The approval of the running version is also kept beside that of a later one, which used to replace it.

**Test.** `switchesLateAfterEveryOtherSeatHasLostItsData` in the simulator's `StagedUpgradeTest`.
