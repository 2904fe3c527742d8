# Unavailable data, resync and the loss of every disk

## Problem

The store had one answer, null, for "never stored", "corrupt" and "not fetched yet". One flipped bit in a displaced block made a feed report 0 of 6 reversals, and nothing fetched
that block again, because each reader had to report damage and only the reader of committed blocks did. An `EIO` was an exception instead, so a backfilling peer made the serving replica
reload 7 times in 60 s.

## Reads

| Option | Result |
|---|---|
| Each reader reports damage to the core, as before | Rejected. A reader that forgets is silent. |
| Replace `getBlock` by a sealed result everywhere | Rejected for the core, whose callers hold a certified id and fetch the block whatever the cause. |
| The store lists what it failed to read, the core polls that list, and answers that depend on absence use `StoreRead` | Chosen. |

- A damaged block keeps its header, which is in the index. Hiding it had cut every branch that passed through it.
- A rebuilt index cannot list the entries of a corrupt block, so "this number is unused" was wrong too. The index now keeps the ids of those blocks.
- Repairing everything that a read misses would let one backfilling peer copy an unmounted archive of 200 GB to the data disk. That case has a budget of 256 MiB.
- A corrupt table is rebuilt online, on a scratch tree that borrows the older tables. The test gets the same bytes. If a segment of that table is damaged too, the later tables would
  disagree with the new one, so the store falls back to a reload.

The random simulator now damages displaced blocks: a wrong checksum that only a read notices, a failing read, or a lost index entry. With the repair limited to committed blocks, as it was,
**seed 11 fails, and 15 of the first 200**. With the repair, seeds 1 to 1,200 pass.

## Snapshots

A state root does not bind its number of leaves, so a manifest of interior nodes verifies, and honest chunks then fail against it.

| Option | Result |
|---|---|
| Send the first and last chunk with the manifest | Wrong. Of 13 leaves, 8 to 11 can be replaced by their root, and both ends stay intact. |
| Send the first chunk of every perfect subtree | Sound, but up to 14 further chunks and a new message. |
| Blame nobody but the manifest's sender until the download completes | Chosen. A complete download proves the manifest, and the wrong chunks are charged then. |

Stalls had the same cause as the blame: the fetcher avoided the peers that lacked the state, never the one that had offered it. Now each seat has one turn in each of two rounds, and then the
replica fetches blocks. The first round also ends a download that most seats cannot serve. The second must not, because the only holder can be honest.

One retained state for each peer would let ten faulty peers pin ten ledgers. Four states with no eviction take at most twice the earlier memory, and a fifth download shares the newest.

The threshold for a snapshot was the replica's own height, up to 524,288 blocks, because a snapshot made it index its whole history again. So eight hours of downtime at the peak meant about
200 GB before the first vote. Lowering the threshold alone would have made a five-minute outage cost a read of the whole log. But a reset deletes nothing: commits keep their generation, and
history nodes are keyed by the reset. So one record can join the old chain, and only the nodes that cover both chains are computed. Neither change was timed on a large log.

## Every replica restores a backup

| Option | Result |
|---|---|
| New signer states for the old keys | Rejected. Any receipt from after the backup would then prove honest banks guilty. |
| An epoch change to fresh seats | Impossible beyond 14 seats, and every remaining report cites a lock that nobody holds. |
| A new chain from the backup's balances | Chosen. Signatures cover the chain id, so no old statement conflicts. The loss of later transfers is explicit. |

The first version of the procedure kept the replica keys. Its test failed, because `node init` refuses a key that already has a signer state, which is right.

## Tests that could not fail

The fault injector ran before each sync, so deleting the sync itself passed every test. `PageCache` wraps the channels and keeps only what `force` has covered. Each of these removals now fails a test:

| Removed | Fails |
|---|---|
| The sync of a signer slot; `force` in `Disk` | `PowerLossTest` |
| The fallback from a snapshot to blocks; the check of a closed epoch's manifest | `SnapshotChoiceTest` |
| Keeping a header request open after another peer's shorter answer | `SyncTest` |

`SyncTest` had withheld honest chunks until a wrong one was rejected. It now withholds them until a wrong one was sent, and still requires the rejection.
