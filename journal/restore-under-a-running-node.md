# A backup could be restored under a running node

**Found by** an independent test of the operator's tools. After the data directory of a running node was moved, `backup restore` exited with 0. The node appended to the moved log, and the next backup was reported complete at height 10 of 44.

**Cause.** The command only required an empty data directory, whose lock had moved with it.

**Fix.** It holds the signer directory's lock, unless that directory is absent or empty.

**Cost.** None. A node whose signer directory was moved too is not detected.

**Test.** `ExportAccountsTest.refusesToRestoreWhileTheNodeRuns`.
