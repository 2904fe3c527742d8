# A scrub passed a corrupt FORMAT file

**Found by** an independent test of the operator's tools.

**How it showed.** With one byte of `FORMAT` changed, `node scrub` exited with 0. Each backup failed, and so did the next start.

**Cause.** The file was not among the scrub's checks.

**Fix.** The scrub writes it again from the open store if it is missing or malformed, or names another chain. It does not if the log directory is missing too, as on an empty mount point.

**Cost.** None. A file that is damaged while the node is stopped still prevents the start.

**Test.** `FileScrubberTest.repairsDamageUnderARunningStore` with `FORMAT_NAME`, `FORMAT_CHAIN_ID` and `DELETED_FORMAT`.
