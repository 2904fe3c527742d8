# A scrub read objects from the cache

An independent test of the operator's tools found this before the scrub's release.

After the bucket had lost a small object that the node had read recently, `node scrub` exited with 0 and every `backup create` failed.

The cache of verified chunks answered the scrub's reads. A read of a whole object now evicts its chunks first, so the block reads after it reach the store too.
An unused prefetched block hid its damage from one scrub in the same way, and is now evicted with the other copies.

Cost: a scrub downloads up to 2 MiB that was cached.

Tests: `ObjectScrubTest.repairsALostObjectWhoseChunksAreCached` and `FileScrubberTest.evictsAPrefetchedBlockOfALostSegment`.
