# Crashes with deferred index writes, and growth over time

## Crashes

[The deferred writes](slow-disks.md) had never met a power loss. `DeferredWriteCrashTest` holds three tables back, rolls the chain back into the last, and releases them. It opens a copy of the store from before every eleventh file operation of the index, also within a merge. One variant keeps only synced data. The other keeps the index's files as written beside the synced log, as after a kill or an early writeback.

It found no bug. Without the last sync of an index file, it fails. It does not cover the deferred snapshots.

## Growth

`growth-long.json` was scaled to three cores: four replicas with `-Xmx640m`, 200,000 accounts, 7,000 transfers a second for 17 minutes, five minutes of retention, an archive directory, and two local segments. All 7,179,911 transfers were saved. The testbed's checker did not run, because the testbed had not started these nodes.

| Of one replica | Minute 5 | 9 | 13 | 17 |
|---|---|---|---|---|
| Live heap, MB | 151 | 155 | 159 | 163 |
| Anonymous resident memory, MiB | 933 | 941 | 945 | 944 |
| Descriptors; mappings | 155; 450 | 156; 456 | 157; 446 | 155; 456 |
| Local log, MiB | 99 | 105 | 111 | 116 |
| Payment index, MiB | 81 | 111 | 156 | 111 |

The log varied between 84 and 152 MiB. The index reached 207 MiB, because a merged run stays until its last height is forgotten.

The live heap was not flat yet. The classes that grew most in number belong to bounded caches: the committed ids reached their limit of 16,384 in that time, and the offers of batches stop at 8 MB. The block index, the balances and the changes of the snapshot each reached about 10 MiB or less. The first of them grows with the log.
