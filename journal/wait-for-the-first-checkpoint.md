# Commands did not wait for a chain's first checkpoint

**Found by** a test in which `gateway limit` exited with 3 just after a chain's start, although it is documented to wait for a checkpoint.

**Cause.** Before the first final block, `awaitCheckpoint` waited for height 0, which is also what a replica without a checkpoint reports.

**Fix.** It waits for at least height 1. That covers every command that waits for a checkpoint.

**Cost.** On a chain that certifies no checkpoint, such a command can take up to 10 s longer to exit with 3.

**Test.** `FirstCheckpointTest`, with mock replicas.
