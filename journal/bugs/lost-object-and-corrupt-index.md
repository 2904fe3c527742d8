# A lost object with a corrupt index table is not repaired

**Found by** an independent test of the operator's tools. **It is open.**

**How it showed.** A bucket lost one segment, and one bit flipped in the index table that covers it. Three peers were intact. Every scrub exited with 3, `backup create` with 1, and a restart with the store's `404 NoSuchKey`.

**Cause.** A scrub repairs a lost segment from a summary of its table, and a table is rebuilt from its segments. Only those two have the segment's commits, rollbacks and documents, which peers cannot supply.

| Option | Verdict |
|---|---|
| Cut the log at the lost object, as for a corrupt local segment | With a wrong `archive_url` every object appears lost, and the node would drop intact blocks that it has voted for. A start also refuses a missing local segment that has no index. |
| Save the intact pages as the summary | A missing page can hold a rollback or a document, so the index could answer wrongly. |
| Fail the store | The node would stop at once. With the postponed rebuild, only reads of the corrupt page fail. |

**What changed.** The scrub, the postponed rebuild and the start now name both files and the remedy, which is to put the object back or to replace the data directory. That fixes nothing.

**Tests.** `ObjectScrubTest.startsAfterTheLossOfAnObjectAndOfItsIndexTable` is an expected failure. `namesTheRemedyForALostObjectWhoseIndexTableIsCorrupt` checks the messages.
