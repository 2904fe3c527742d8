# A restart during a scrub left a node that never started

An independent test of the scrub's repair of damaged objects found this before that repair's release.

The bucket had lost a sequence file, and one segment had a flipped bit. After an interrupted scrub and a stop, every start exited with 3.

The scrub marked the intact table as corrupt before it had saved a summary for the damaged segment. The close deleted the table, and the start could not replay that segment.
The scrub now requests one attempt at a rebuild with a separate mark. A close or a failed attempt keeps the table, and the failure neither stops the store nor blocks merges.

Rejected: retrying every 3 s, as for a corrupt table. Each attempt downloads the segments below the damaged one.

Cost: an abandoned rebuild waits for the next scrub.

Test: `ObjectScrubTest.startsAfterAScrubStopsBetweenTwoDamagedObjects`.
