# One flipped bit in an object made every scrub and backup fail

An independent test of the operator's tools found this before the scrub's release.

`node scrub` kept exiting with 3 while nothing was fetched, and `backup create` made a copy that failed its verification.

One wrong chunk made the whole segment count as lost, but blocks are read by range, so those in intact chunks were never stored again. The scrub waited for them, and the backup found them readable and wrote an empty segment.
The scrub now waits only for unreadable blocks. The backup copies the intact chunks, and reads that segment's blocks from the copy before it writes the manifest.

Two more places had the same effect. An index rebuild probed only an object's first chunk, so it took a later wrong chunk for an outage and the start failed; it now reads the block's range.
A damaged object of a sequence file needed a manual repair; the scrub now rebuilds it if the store supplies segments.

Rejected: marking every block of such an object as damaged. Wrong credentials look like lost objects, so one scrub would have fetched the whole archive.

Cost: each backup reads a damaged object about three times, with up to about 15 more requests for each wrong chunk.

Test: `ObjectScrubTest`.
