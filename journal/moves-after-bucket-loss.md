# A node archived nothing more after its bucket had lost objects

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
