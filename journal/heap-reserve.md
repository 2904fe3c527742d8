# A reserve that detects an exhausted heap

**Problem.** The tables of pages cannot leave the heap, and every node has the same state, so [all exited together](bugs/state-outgrows-heap.md).

| Option | Verdict |
|---|---|
| Stop at an estimate | A sparse page takes from 290 to over 1,000 bytes, by the load. The lower value is too late, and the higher one stops nodes at the switch from 0.4.0. |
| Refuse new accounts at the gateway API | Another bank's node still admits them. A refused admin entry could also hold up a revocation. |
| The collector's figure for the used heap | After a concurrent cycle it includes old garbage, and each collector reports it differently. |
| Discard the replica, as after an I/O error | The reload needs a second copy of the tables. |
| **A reserve of soft references, and a pause** | Chosen. The JVM must clear it before an `OutOfMemoryError`, so the signal is exact and leaves room to react. |

`HeapGuard` keeps the reserve only if `HeapBudget.isOvercommitted`, so a heap that is sized by the manual has none. A pause disables the transport, which is a partition for the protocol, and publishes an outage, so gateways move. The replica keeps running, and its batches expire.

The node resumes once twice the reserve fits. Otherwise it would alternate with each block.

A recovery holds memory that only its progress releases, so an endless pause could be worse than an exit and a restart. If the state alone fits, the pause therefore ends after 45 s, and the node runs without a reserve for two minutes, as it did before.

**What is left.** The process can still end in those two minutes, or if it allocates more than the reserve at once.

**Costs that an independent test found.** At the least heap of 256 MB, a fork of 30 s at 20,000 transfers a second paused a node in both runs. One pause took 0.6 s, and 160 MB were in use afterwards. At 512 MB there was none. Trying the refill before the pause would avoid that, but the node would go on allocating without a reserve during several full collections, so the order stays.
The smaller pool for responses refused 6 to 8 of 64 concurrent lookups of 4,096 keys, at heaps of 512 MB and 1 GB. At 1 GB, 48 passed. A payment file makes at most 32 at once, and repeats a refused one.
