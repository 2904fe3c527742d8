# Scrub passed an open segment that an older copy had replaced

**Found by** an independent test of the operator's tools. The node appended to the unlinked file. `node scrub` said that every file was intact, and each backup ended at the copy's height.

**Cause.** Any valid prefix of the open segment counted as intact.

**Fix.** The file must reach the position that was synced before the scan. Otherwise the segment is sealed and repaired like a deleted one.

**Cost.** None. A backup before that scrub still ends at the copy's height, and prints it.

**Test.** `FileScrubberTest.repairsAnOpenSegmentThatAnOlderCopyHasReplaced`.
