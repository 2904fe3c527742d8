# The ledger's table of keys, and the lookups of a replay

A replay now [reserves segments and looks its entries up earlier](long-forks.md#the-replay).

## The table's cap could stop the log

The table evicted its oldest segment beyond 32, even if the index lacked those keys, and the ledger then decided no id until they were committed.
Consensus allows 256 uncommitted blocks of 16,320 transfers, which have 8.36 million keys, and the table guaranteed 8.13 million.
A prepared block of an ended view commits only through a later block, which no replica would prepare. `KeyTableTest` showed the stop with a table of 8 keys.

| Option | Result |
|---|---|
| Raise the cap to 34 segments | Correct only while three constants of two modules agree. |
| Prepare empty blocks without deciding ids | A replay has no empty block to offer. |
| No cap for a replica's ledger and for the replay's copy (chosen) | Consensus already bounds those blocks. Only the copy that executes a winner keeps the cap. |

No test had reached an eviction through consensus, because the smallest needs a million keys. So a host can now choose the table's size, and a third of the simulator's seeds use a few keys.

## A replay read the index on the core thread

`PaymentIndexBenchmark`, 40 million keys in the page cache, machine load about 58, five blocks of 32,768 transfers each:

| Keys of the block | Lookups of one block |
|---|---|
| New | 25 to 32 ms |
| All in the runs, as when both branches executed the same orders | 494 to 568 ms |

The core did this for each block after the preview's 48, and for every block if the winner exceeded the table. Now the two recovery threads look the block's four batches up, and the core executes it when they have finished.
Only the next block is looked up, because the entries of a retry pass depend on earlier outcomes. The duration of a whole replay was not measured again.
A hit costs about 8 µs, so a replay of duplicates that have left the table is limited, by calculation, to about 120,000 entries a second.
