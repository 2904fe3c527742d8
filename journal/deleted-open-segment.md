# A scrub and a backup missed a deleted open segment

An independent test of the storage fixes found this before their release.

After the open segment of a running node was deleted, `node scrub` and `backup create` exited with 0, and the backup lacked every newer block.

Both took the highest file in the directory for the open segment. The scrub now takes it from the writer's synced position, and repairs it like any lost segment. A backup has no access to the
writer, so it fails if an index table covers the highest file. An end marker alone proves nothing, because a crash can come between it and the creation of the next segment.

Limit: a backup does not notice the loss until the previous segment's table is saved, which starts at the seal.

Test: `FileScrubberTest.repairsADeletedOpenSegmentAndRefusesBackupsUntilThen`.
