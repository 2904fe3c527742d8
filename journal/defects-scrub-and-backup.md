# A storage check did not read what its result covered

**Root cause.** The scrub, the backup and the archive's checks inferred a file's state from a cache, a file name or another file. A repair stores blocks in new segments, so it also left states that those checks took for damage.

**What prevents it.** The scrub reads every file from its device or store, and records a repaired segment in a summary. Marker files identify the archive and the bucket, and a backup states its certified height.

## A scrub missed damage, and a repair did not survive an index rebuild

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

## A scrub read objects from the cache

**Found by** an independent test of the operator's tools, before the scrub's release.

After the bucket had lost a small object that the node had read recently, `node scrub` exited with 0 and every `backup create` failed.

The cache of verified chunks answered the scrub's reads. A read of a whole object now evicts its chunks first, so the block reads after it reach the store too.
An unused prefetched block hid its damage from one scrub in the same way, and is now evicted with the other copies.

**Cost.** A scrub downloads up to 2 MiB that was cached.
**Tests.** `ObjectScrubTest.repairsALostObjectWhoseChunksAreCached` and `FileScrubberTest.evictsAPrefetchedBlockOfALostSegment`.

## A scrub passed a corrupt FORMAT file

**Found by** an independent test of the operator's tools.
With one byte of `FORMAT` changed, `node scrub` exited with 0. Each backup failed, and so did the next start.

**Cause.** The file was not among the scrub's checks.
**Fix.** The scrub writes it again from the open store if it is missing or malformed, or names another chain. It does not if the log directory is missing too, as on an empty mount point.

**Cost.** None. A file that is damaged while the node is stopped still prevents the start.
**Test.** `FileScrubberTest.repairsDamageUnderARunningStore` with `FORMAT_NAME`, `FORMAT_CHAIN_ID` and `DELETED_FORMAT`.

## A scrub and a backup missed a deleted open segment

**Found by** an independent test of the storage fixes, before their release.

After the open segment of a running node was deleted, `node scrub` and `backup create` exited with 0, and the backup lacked every newer block.

Both took the highest file in the directory for the open segment. The scrub now takes it from the writer's synced position, and repairs it like any lost segment. A backup has no access to the
writer, so it fails if an index table covers the highest file. An end marker alone proves nothing, because a crash can come between it and the creation of the next segment.

**Limit.** A backup does not notice the loss until the previous segment's table is saved, which starts at the seal.

**Test.** `FileScrubberTest.repairsADeletedOpenSegmentAndRefusesBackupsUntilThen`.

## Scrub passed an open segment that an older copy had replaced

**Found by** an independent test of the operator's tools. The node appended to the unlinked file. `node scrub` said that every file was intact, and each backup ended at the copy's height.

**Cause.** Any valid prefix of the open segment counted as intact.
**Fix.** The file must reach the position that was synced before the scan. Otherwise the segment is sealed and repaired like a deleted one.

**Cost.** None. A backup before that scrub still ends at the copy's height, and prints it.
**Test.** `FileScrubberTest.repairsAnOpenSegmentThatAnOlderCopyHasReplaced`.

## A scrub and a backup ignored a corrupt block of a late branch

**Found by** an independent test of the operator's tools.
A node fetched a missed branch after `evidence submit`, and one bit of its block flipped. `node scrub` and `backup create` exited with 0, and `incident export` failed on that backup for good.

**Cause.** Both walked only the segments of the epoch records, and not the branches of the presented certificates.
**Fix.** Both walk those too. The scrub's read starts the repair, and a backup with such a damaged block exits with 3.
A branch that was never fetched leaves the exit code at 0, because retired keys can certify one that nobody holds, and would then fail every bank's backups. The backup's output counts it.

**Cost.** Both commands read the late branches.
**Tests.** `DiskProceduresTest.reportsACorruptBlockOfALateBranch` and `reportsALateBranchThatABackupLacks`.

## One flipped bit in an object made every scrub and backup fail

**Found by** an independent test of the operator's tools, before the scrub's release.

`node scrub` kept exiting with 3 while nothing was fetched, and `backup create` made a copy that failed its verification.

One wrong chunk made the whole segment count as lost, but blocks are read by range, so those in intact chunks were never stored again. The scrub waited for them, and the backup found them readable and wrote an empty segment.
The scrub now waits only for unreadable blocks. The backup copies the intact chunks, and reads that segment's blocks from the copy before it writes the manifest.

Two more places had the same effect. An index rebuild probed only an object's first chunk, so it took a later wrong chunk for an outage and the start failed; it now reads the block's range.
A damaged object of a sequence file needed a manual repair; the scrub now rebuilds it if the store supplies segments.

**Rejected.** Marking every block of such an object as damaged. Wrong credentials look like lost objects, so one scrub would have fetched the whole archive.

**Cost.** Each backup reads a damaged object about three times, with up to about 15 more requests for each wrong chunk.
**Test.** `ObjectScrubTest`.

## A restart during a scrub left a node that never started

**Found by** an independent test of the scrub's repair of damaged objects, before that repair's release.

The bucket had lost a sequence file, and one segment had a flipped bit. After an interrupted scrub and a stop, every start exited with 3.

The scrub marked the intact table as corrupt before it had saved a summary for the damaged segment. The close deleted the table, and the start could not replay that segment.
The scrub now requests one attempt at a rebuild with a separate mark. A close or a failed attempt keeps the table, and the failure neither stops the store nor blocks merges.

**Rejected.** Retrying every 3 s, as for a corrupt table. Each attempt downloads the segments below the damaged one.

**Cost.** An abandoned rebuild waits for the next scrub.
**Test.** `ObjectScrubTest.startsAfterAScrubStopsBetweenTwoDamagedObjects`.

## After the loss of a whole bucket, every scrub and backup failed

**Found by** an independent test of the scrub's repair of damaged objects, before that repair's release.

The node fetched every block again, but `node scrub` kept exiting with 3 and `backup create` with 1.

A lost sequence file was rebuilt only if the store supplied a segment, because wrong credentials look like lost objects. It is now also rebuilt once all committed blocks of its table's moved segments are readable.

**Rejected.** No condition. With wrong credentials, a rebuild from a summary would list every moved block as unindexed.

**Cost.** In that state, each check of a sequence file reads its table's blocks.
**Test.** `ObjectScrubTest.rebuildsASequenceFileAfterTheLossOfEveryObject`.

## Segments moved to the wrong place, or stopped moving

**Found by** an independent test of the storage.

| How it showed | Cause | Fix |
|---|---|---|
| Segments moved to a bucket that had lost all objects. | A cache answered the check. | The check asks the store. |
| The first segments moved into an empty mount point. | Only a moved segment identified the archive. | The first start creates a marker file there. |
| A missing archived segment was not reported. | Nothing read it. | A start logs and counts missing segments. |
| One read error stopped all moves. | The copy got its name before it was compared. | It is compared first. |
| After a lost data disk, all moves failed. | The node continued the newest archived segment. | It starts a new one. |
| After an outage of the bucket had filled the disk, no start worked. | A reference must be written before its segment is deleted. | A start releases 256 KiB that are reserved for it. |

The first version of the check only looked for the local file, and never asked the store. The existing test of a changed bucket showed that.

**Cost.** One more request for each move, and 256 KiB. An archive volume that is replaced before the first move needs the marker created by hand.
**Tests.** `ArchiveFaultTest`, `FileScrubberTest.rebuildsASequenceFileOfARepairedSegmentWhileItRuns`.

## A mounted archive was taken for an unmounted one

**Found by** an independent test of the storage fixes, before their release.

If segment 0 was lost and the archive directory had no other segment, `node scrub` exited with 3 forever, and the next start was refused.

`SegmentFiles.isArchiveMissing` judged by the segments alone. An archive with the file `MOUNTED` now counts as mounted, so the segment is repaired. The scrub must still come before a restart.

**Test.** `FileScrubberTest.repairsTheOldestSegmentWithAMountedArchive`.

## An empty segment disabled the check of the bucket

**Found by** an independent test of the storage fixes, before their release.

On a node whose lost segment 0 a scrub had replaced by an empty file, segments moved to an emptied bucket, and their local copies were deleted.

The probe of an empty object succeeds without a request. A missing segment 0 skipped the check too. It now probes the oldest and the newest moved segments that are not empty.

**Test.** `ArchiveFaultTest.checksTheBucketDespiteEmptyOrMissingSegments`.

## A node archived nothing more after its bucket had lost objects

**Found by** an independent test of the scrub's repair of damaged objects. After the loss of the oldest and the newest moved segment, every move failed with "archive_url does not supply the segments that were moved", although `node scrub` had fetched their blocks. The data disk then filled.

**Cause.** The check against a changed `archive_url` reads those two objects, and a repair stores blocks in new segments, not in the lost objects.
**Fix.** The check also passes if a summary covers one of the two segments and its committed blocks are readable. That needs the file `BUCKET` to name the store. The node writes it whenever a store has passed the check. The store must also accept and supply a small file first.

| History | Moves |
|---|---|
| Lost objects, neither segment repaired | Refused |
| Lost objects, scrubbed | Continue |
| Another address, scrubbed or not | Refused, until one of the two is repaired and the operator writes it to `BUCKET` |
| Credentials that cannot read, scrubbed | Refused before a segment is uploaded |

**Rejected.** Skipping repaired objects at any address. A scrub under a wrong `archive_url` fetches every block too, and would then approve that address.

**Cost.** One small file. Until the first move after the repair, each check reads the index table once or twice. A start on a full disk has no index yet, so it recognizes no repair. If the objects were lost before this version first ran, the operator must write `BUCKET`; the log has the line.
**Tests.** In `ObjectScrubTest`, from `archivesSegmentsAfterTheRepairOfEveryObject` to `uploadsNoSegmentAfterAScrubWhileEveryReadIsWrong`.

## After a bucket lost over 256 MiB, the scrub and the moves waited for each other

**Found by** an independent test of [moves after a bucket's loss](#a-node-archived-nothing-more-after-its-bucket-had-lost-objects), with 366 MB of lost objects. The first scrub fetched 256 MiB and later ones nothing. Backups and moves kept failing.

**Cause.** Blocks of an unavailable archive are fetched within a budget of 256 MiB. Only a move renewed it, and a move needed every lost segment repaired. One block that no peer supplied also prevented each renewal.

**Fix.**
- Moves continue once the oldest or the newest moved segment is repaired.
- The check of a lost segment requests all of its blocks, so the budget completes the oldest segment first.
- A scrub starts by renewing an exhausted budget, if `BUCKET` names the store and the store accepts and supplies a small file. Otherwise it reports the reason.
- A renewal counts the pending blocks instead of waiting for them.

A peer's read renews nothing. Neither does a scrub during an outage, with a wrong `archive_url` or with credentials that cannot read.

**Rejected.** Exempting lost ranges from the budget: a wrong address makes every range appear lost. Permitting moves before any repair: a store that has lost the log would get further segments before an operator has acted.

**Cost.** A large loss needs up to one scrub for each 256 MiB. Each scrub requests a lost block from the store twice. While checkpoints are stalled nothing moves, so each scrub adds up to 256 MiB to the data disk.
**Test.** `LargeBucketLossTest`.

## A backup's height and exit code overstated it

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A backup during a catch-up was "complete up to 179", and every tool ended at 46. | It printed the committed tip, but a catch-up stores the certificate last. | It prints the certified height. A backup during a recovery is incomplete. |
| A failed `backup create` exited with 3, which means that it restores. | Every I/O error mapped to 3. | `create` and `verify` exit with 3 only after a result. |
| `log verify` called a corrupt backup valid, with 402 of 963 entries. | A read-only store keeps the valid prefix. | The tools use `openWholeLog`, which refuses reported corruption, and checks a backup's manifest and last record. `log verify` reads every file of a backup. |

The first attempt made every read-only open throw. That broke the test of the recovery report, which needs the prefix.

**Cost.** `log verify` reads a backup twice. A node's corrupt log cannot be exported until a start or a scrub has repaired it.
**Test.** `BackupCommandTest`.

## export-accounts dropped a final receipt above the backup's height

**Found by** an independent test of the operator's tools. A backup of a node that was catching up printed height 48. With a final receipt of height 59 the export exited with 0, applied nothing, and lacked that transfer.

**Cause.** A receipt was skipped if the backup stored its block. A catch-up stores blocks before their certificate, and the exported state ends at the certified height. [An earlier fix](#a-backups-height-and-exit-code-overstated-it) had corrected only the printed height.
**Fix.** A receipt is skipped only up to the height of the exported state. That has no cost.

**Test.** `BackupCommandTest.appliesAReceiptOfAStoredBlockAboveTheCertifiedHeight`.
