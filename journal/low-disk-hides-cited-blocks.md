# Low disk space hid the count of missing cited blocks

**Found by** an independent test of disk replacements.

**How it showed.** A node below `minimum_free_bytes` lacked a cited block, and its status had no count. That met the runbook's condition for replacing the next disk. After a first fix of the reason alone, the advice to release no funds during a finality delay was still hidden.

**Cause.** The node replaced the replica's reason and next action with its own.

**Fix.** Both follow those of the disk. `GetStatus`, which did not name the disk at all, has the same texts.

**Cost.** None.

**Test.** `NodeTest.refusesWritesButVotesWhileItsDiskIsLow` and `LowDiskStatusTest`.
