# A node started empty after a failed restore

**Found by** an independent test of the operator's tools. `backup restore` failed because the object store was down. The node then started at height 0, without a warning.

**Cause.** A start required only some entry in the data directory, and the restore had left its subdirectories.

**Fix.** A start requires the `FORMAT` file, which `init`, `rejoin` and a finished restore write.

**Cost.** None.

**Test.** `NodeSetupTest.refusesToStartOnAnUnfinishedRestore`.
