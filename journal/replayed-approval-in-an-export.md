# export-accounts counted a replayed approval in the wrong epoch

**Found by** reading, in an independent test of the operator's tools, and then shown in a test with signed receipts. It was not run with a real fork.

**Cause.** The ledger keeps a closed epoch's approvals until the replay ends. The export counted each in the epoch of its block. So it could miss a funding account or a credit limit whose quorum a replay completed, or invent one from replayed and later approvals.

**Fix.** An approval in a replay block counts in the previous epoch. That has no cost. A replay that spans a second recovery is still counted by that rule, although its approvals can be older.

**Test.** `ExportAccountsTest.countsAReplayedApprovalInTheClosedEpoch`.
