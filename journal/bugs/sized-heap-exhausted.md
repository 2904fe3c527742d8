# Nodes that were sized by the manual ran out of heap together

**Found by** independent tests of the core and of the limits.

**How it showed.** With `-Xmx256m` and 100,000 accounts, all nodes exited after a million transfers. With 896 MB and 30 million accounts, all exited in the rehearsal of a recovery, and the honest ones in the recovery of a fork. They did so again after each restart.

**Cause.** The key tables, the index's tables, the queued log and the caches had constant sizes or their own fractions of the heap, and none subtracted the accounts. The rehearsal and the preview copied every page that they touched.

**Fix.** [One budget](../heap-budget.md). A short heap skips the rehearsal, the preview and the rewind from a checkpoint, and balances beyond the budget go to mapped files. A node whose state cannot fit exits with code 2 at its start, and names the `-Xmx` for it.

The same mistake elsewhere:
- The first table of the payment index doubled to 1 million keys when it needed 590,000, and its arrays were reused for good.
- Each account that was opened on a page with mixed currencies had its own object of 24 bytes.
- A start decoded pages in a parallel stream, which reads ahead without a limit.
- `StateRebuilder` kept 72 MiB of keys that it never reads.

**Runs,** with four replicas on five shared cores of an overloaded machine:

| Heap, accounts | Load | Result |
|---|---|---|
| 256 MB, 100,000 | 1.4 million transfers at up to 12,000 a second | No exit. The live heap was 150 MB. |
| 256 MB, 100,000 | A fork of 40 s at 25,000 a second | One exit in each of two runs of the first version. Then none, and nothing was pending. |
| 896 MB, 30 million | A fork of 40 s at 20,000 a second | No exit, and nothing pending. |
| 480 MB, 30 million | The same, with the first version | No exit, with 3.3 GB through the files. 25,002 transfers were pending 90 s after the load. |

**Tests.** `KeyTableLimitsTest`, `HeapBudgetTest`, `StateMemoryTest`, `BatchQuotasTest`, `ShortHeapTest`, `AccountPageTest.keepsEveryVersionAndItsChangesWhilePagesLeaveAndReenterTheHeap`, `LongForkTest.commitsTheWinnerWithoutACopyOfTheLedgerIfTheHeapIsShort` and `RecoveryDryRunTest`.

**Cost.** Below about 8 GB, most shares are smaller than before: with 1.4 GB and 10 million accounts, a replica derives about 14 replay blocks ahead instead of 48, and defers one or two index tables instead of four. At 8 GB it derives about 210 instead of 256. A node near its least heap collects often, and its backlog clears slowly.
