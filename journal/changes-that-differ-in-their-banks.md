# A replica took a committee change for one that it held

**Found by** reading, in an independent test of the core, and then shown in the simulator.

**How it showed.** Two changes had the same number and seats, and added different members. A replica that held one dropped the other without an error, so its epoch record lacked it. `proposal submit` did report the change that was not decided.

**Cause.** `Governance.addChange` compared the number and the seats, but not the new members and admin keys.

**Fix.** It compares the signed bytes. That has no cost.

**Test.** `CommitteeChangeTest.keepsTwoChangesThatDifferOnlyInTheirBanks`.
