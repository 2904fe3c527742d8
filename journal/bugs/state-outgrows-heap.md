# All nodes exited when their state outgrew the heap

**Found by** reading the code.

**How it showed.** Four nodes had `-Xmx256m`, and a bank opened one account on each page. At 535,000 pages they exited with `OutOfMemoryError`, within 6 s of each other. By the estimate, `heap_required_bytes` was still below the limit.

**Cause.** The tables of pages stay in the heap, and a node executes whatever a quorum commits. The metric counted one snapshot's tables and no signature table.

**Fix.** [A reserve](../heap-reserve.md) detects the exhaustion, and the node pauses. `heap_required_bytes` counts all tables. The check at a start is unchanged, because it must accept what 0.4.0 ran.

In the same run, all four nodes paused at 465,000 pages and showed the reason for 70 s. After a restart with 1 GB, the waiting entries committed.

**Tests.** `ShortHeapTest.refusesWritesWhileItsHeapIsExhaustedAndResumes`, `HeapGuardTest` and `HeapBudgetTest.needsMoreHeapUnderLoadThanAtAStartForItsTables`.

**Cost.** A small heap holds 13% fewer pages before its node stops serving.
