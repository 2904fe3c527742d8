# A scrub or an upload read a whole segment into one array

**Found by** an independent test of the operator's tools.

**How it showed.** Four idle nodes with `-Xmx256m` exited together at `node scrub`, or once an `archive_url` was set.

**Cause.** The only way to read a whole file returned one array, of up to 80 MiB for a segment. A start, an index rebuild, a backup, a download, and the checks of the balance and sequence files used it too.

**Fix.** All of them use `FileWindow`, which holds 256 KiB of a local file or 4 MiB of an object, or one record. An upload streams the file. Two readers now read a file twice, and must not trust the second read. An upload checks each chunk against the digests that name the object. The start's copy of the open segment is checked against a checksum of the scanned prefix.

**Test.** `SegmentMemoryTest`, which now bounds the allocation between any two reads, also for a download and a rebuild. Its limit had risen from 4 to 12 MiB with the length of its segment, which a review found. It is 4 MiB again, except before a request to the object store, where two parts of 4 MiB exist. It also covers the time after the last read, and the upload, which the measured second run had skipped because the object existed. Both of the tester's scripts pass on real nodes, in a build that also has the new budget of the heap.

**A failure on the way.** The check of a sequence file at first read only the pages that its table points to. During a rebuild that table has no pointers, so a scrub passed while the object was still lost. `ObjectScrubTest` showed it once on overloaded cores, and `reportsALostSequenceFileAlsoForATableWithoutPointers` now shows it always. The check reads to the end again.

**Cost.** An upload reads and hashes its file up to four times, from the page cache, and a start reads the open segment twice. A download makes twice as many requests. These were not timed.
