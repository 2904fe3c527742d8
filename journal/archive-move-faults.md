# Segments moved to the wrong place, or stopped moving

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
