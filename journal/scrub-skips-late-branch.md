# A scrub and a backup ignored a corrupt block of a late branch

**Found by** an independent test of the operator's tools.

**How it showed.** A node fetched a missed branch after `evidence submit`, and one bit of its block flipped. `node scrub` and `backup create` exited with 0, and `incident export` failed on that backup for good.

**Cause.** Both walked only the segments of the epoch records, and not the branches of the presented certificates.

**Fix.** Both walk those too. The scrub's read starts the repair, and a backup with such a damaged block exits with 3.
A branch that was never fetched leaves the exit code at 0, because retired keys can certify one that nobody holds, and would then fail every bank's backups. The backup's output counts it.

**Cost.** Both commands read the late branches.

**Tests.** `DiskProceduresTest.reportsACorruptBlockOfALateBranch` and `reportsALateBranchThatABackupLacks`.
