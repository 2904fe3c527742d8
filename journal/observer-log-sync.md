# An observer kept final blocks in memory

**Found by** an independent test of the operator's tools. An observer reported height 22, and 15 s later its backup ended at 8. After SIGKILL it restarted there.

**Cause.** Only a signature, an epoch record, a seal or a snapshot synced the log. A node that does not vote could go ten minutes without one.

**Fix.** Every node syncs its log each 250 ms, on the sync thread. A failure reloads the replica, as after a vote's sync. This also covers a rejoining or retired replica, and the certificates that arrive after a replica's last vote.

**Cost.** At most four more syncs a second, and none if nothing was written.

**Test.** `BackupCommandTest.backsUpTheFinalBlocksOfARunningObserver`.
