# A backup's snapshot could set any balance

**Found by** an independent test of the operator's tools. The bank that supplied the backup edited balances in its snapshot. `log verify` called it valid, and `export-accounts` gave those balances to the new chain.

**Cause.** The state root was compared with a certificate in the same file, whose signatures nobody checked.

**Fix.** The tools and `backup restore` verify that certificate. `log verify` also recomputes the snapshot's state, because the keys of a closed epoch can certify any.

**Cost.** One more state root in `log verify`.

**Test.** `BackupCommandTest.refusesASnapshotThatNoCommitteeHasCertified`.
