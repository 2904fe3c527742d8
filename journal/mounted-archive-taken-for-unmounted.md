# A mounted archive was taken for an unmounted one

An independent test of the storage fixes found this before their release.

If segment 0 was lost and the archive directory had no other segment, `node scrub` exited with 3 forever, and the next start was refused.

`SegmentFiles.isArchiveMissing` judged by the segments alone. An archive with the file `MOUNTED` now counts as mounted, so the segment is repaired. The scrub must still come before a restart.

Test: `FileScrubberTest.repairsTheOldestSegmentWithAMountedArchive`.
