# A long catch-up exhausted the heap

**Found by** an independent test of the core.

**How it showed.** One of four seats was down for 650,000 blocks, about nine hours of traffic. With a heap of 256 MB it then ended with an `OutOfMemoryError` at every start, so finality stayed stopped.

**Cause.** A download fetched every header between the certified block and the committed tip before any block. Its bound assumed a newer checkpoint, but that needs the absent seat's signature.

**Fix.** `CatchUpWindows` follows the headers down from the commit certificate once, drops them, and keeps one block id for each window. The committer then downloads the windows in turn, so every block is still tied to the certificate by hashes.
Meanwhile the downloads of other certificates wait until their block is within one window.

**Rejected.** A smaller map of headers: a download relies on the headers that it has passed, and the committer takes a target without a header for unavailable.

**Cost.** A catch-up of more than one window fetches its headers twice. An epoch change still holds the headers of whole branches, within the limit in `docs/limits.md`; no run has combined one with such an outage.

**Test.** `LongCatchUpTest`, which holds 4,096 of 5,000 headers and fails without the fix. Random simulations with a snapshot distance of 4 use windows of 128 blocks.

**Regression.** An independent test of this fix found a seat that never caught up with `snapshot_sync_distance = 1`: each window of 8 blocks waited one gossip interval, as a download near the tip does. A window now has at least 128 blocks (`catchesUpWithTheLowestSnapshotDistance`).
