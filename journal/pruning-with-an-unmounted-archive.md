# An unmounted archive could stop a seat that had an abandoned block

**Found by** a code review.

**How it showed.** Only in the simulator, whose entry index threw as the file store does for a sequence file in an unmounted archive directory. The exception left the background task that prunes abandoned blocks.
A node discards its replica after such a failure, and cannot open its store until the archive is back.

**Cause.** Only the replay treated that exception as an unknown height.

**Fix.** Both use `ChainStore.findEntryHeightOrPending`. The block stays in the report until its entries can be looked up.

`readEntryHeight` would not do: on a thread that may not wait for an object store it starts no prefetch.

**Cost.** None.

**Test.** `UnmountedArchiveTest`.
