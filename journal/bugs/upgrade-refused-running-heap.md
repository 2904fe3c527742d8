# Every node refused its heap at the switch of an upgrade

**Found by** an independent test of the heap budget.

**How it showed.** Five nodes of 0.4.0 ran with `-Xmx260m` and 160,000 accounts whose indexes were 1,000 apart. `node stage` succeeded, and at the switch all exited with code 2 and asked for 311 MB.

**Cause.** The new check at the start counted half of 1 KiB for each page, which is the estimate for five snapshots. A sparse page took about 290 bytes in 0.4.0, by calculation. A staged process cannot read the state before the switch, so nothing failed earlier.

**Fix.** A successor never refuses its heap, because its predecessor has just run that state in it. It logs the error, and the alert fires. For an ordinary start, the required heap counts one snapshot's tables, so 256 MB accept 600,000 sparse pages.

**Tests.** `ShortHeapTest.takesOverFromAnotherReleaseWithAHeapThatAStartRefuses` and `HeapBudgetTest.acceptsTheLeastHeapForSparseAccounts`.

**Cost.** A node with sparse accounts can start with a heap that a load then exhausts, as in 0.4.0.
