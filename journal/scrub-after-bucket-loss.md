# After the loss of a whole bucket, every scrub and backup failed

An independent test of the scrub's repair of damaged objects found this before that repair's release.

The node fetched every block again, but `node scrub` kept exiting with 3 and `backup create` with 1.

A lost sequence file was rebuilt only if the store supplied a segment, because wrong credentials look like lost objects. It is now also rebuilt once all committed blocks of its table's moved segments are readable.

Rejected: no condition. With wrong credentials, a rebuild from a summary would list every moved block as unindexed.

Cost: in that state, each check of a sequence file reads its table's blocks.

Test: `ObjectScrubTest.rebuildsASequenceFileAfterTheLossOfEveryObject`.
