# A scrub missed damage, and a repair did not survive an index rebuild

**Found by** independent tests of the storage and of the operator's tools.

| How it showed | Cause |
|---|---|
| `node scrub` exited with 0, and every backup failed. | It read only block records, and recent ones from a cache. A backup checks every record, page and snapshot. |
| A segment that failed to open was never fetched again. | Only a failed read counted as damage. |
| After a lost segment was repaired, no backup worked. | A backup needed a file for each segment. |
| After a repair, one flipped index bit stopped the node or cut its log. | Peers supply blocks, but not a segment's commits, rollbacks and documents. The index table was their last copy. |

**Fix.** The scrub first checks every file. It rebuilds a table, replaces a snapshot, and seals a damaged open segment. For a damaged segment it saves a summary: its table without the sequence numbers.
A rebuild takes the summary instead of replaying that range, and reads the numbers from the blocks. A lost segment becomes an empty file once its committed blocks are stored again.

The first version failed the scrub if that file could not be created, as with an unreadable inode, although nothing was left to repair. It now logs that.

Rejected by reasoning: rewriting the segment, because a merged table does not say which commits it held; treating the gap as a reset, which loses documents;
and copying the whole table, whose sequence files are 96% of the index and so the likeliest to be damaged.

**Cost.** A scrub reads the log twice, also from an object store. A summary takes 0.15% of its table's segments. A block that an ordinary read repaired gets its summary only at the next scrub.

**Tests.** `FileScrubberTest`, `DiskProceduresTest.scrubsTheOpenSegmentUntilABackupIsValid`.
