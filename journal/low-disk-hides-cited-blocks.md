# Low disk space hid the count of missing cited blocks

**Found by** an independent test of disk replacements.

**How it showed.** A node below `minimum_free_bytes` lacked a cited block, and its status had no count. That met the runbook's condition for replacing the next disk.

**Cause.** The node replaced the replica's reason with its own.

**Fix.** The replica's reason follows that of the disk.

**Cost.** None.

**Test.** `NodeTest.refusesWritesButVotesWhileItsDiskIsLow`.
