# The archive in an object store

**Problem.** The log grows by 27 GB an hour at peak, and its index, 3% of that, never left the data directory. A store that somebody else runs may be slow or wrong, and a CRC does not resist forgery.

## Trusting a range

| Option | Why not |
|---|---|
| Verify the block against its id | The id covers neither the justify certificate's signatures nor an index page. |
| A MAC beside each chunk in the object | It needs a secret to keep, and the object is no longer a segment that any tool can copy back. |
| **A digest of each 64 KiB in a local file** | Chosen. It costs 0.025% of the log locally, and up to 128 KiB more for each read. |

Names contain a digest of the content. That made conditional puts, listing and its paging unnecessary, so a store's consistency matters only as a failed read-back, which is repeated.
Object Lock protects versions and not names: a deletion still hides the object. So the reference records the version, and the test deletes every object before it reads.

## The index

Sequence numbers are 96% of the index: 3.2 bytes for each transfer, against 500 bytes for each block.

- **Archiving whole tables** would put commits and headers behind the network, and the core thread reads those at any height that a peer names. It also costs three reads for each table that is searched.
- **Chosen:** at 64 segments a table's sequence buckets move to a file that is never merged again, and the table keeps pointers. The largest merge at 200 GB falls from about 2 GB to under 0.1 GB, by computation.
- **One object read for a receipt, and a bounded disk, exclude each other.** Sequence files therefore stay local until they equal the retained segments: 2.4 TB of log by default. Older receipts take two reads.
- **Not solved:** headers, commits, the history tree, pointers and references still grow, by 0.17% of the log.

## Waiting

The background threads hashed states and read for peers, so any peer could have blocked them all on a silent store. Peers now have their own threads.
A reload closes the store, so an upload runs outside its lock. A prefetch is awaited by the core thread, so it may not wait either.

**Found by tests.** A deleted sequence file was noticed only at its first read, so a table now lists its files. `log verify` called an unreachable store corruption.
A test history without a snapshot did not start without the store: its blocks were cut off and no peer could serve them. A node never archives those segments, and the test's history now has a snapshot.

## Generating 200 GB

One machine sends a few hundred Mbit/s through the test network, which is 90 minutes. So each machine of the store generates its own share and writes to its own volume server.
Only the headers are sequential. A part signs once to get them and again to write, which is cheaper than keeping 4 GB. The ledger at the end is computed, since transfers cancel in pairs.

On a virtual machine with up to 25% steal time, one part of 4.2 GB took 367 s on one core, a third of it for the first pass. About 1.8 GB crossed the network each way between two such machines, despite the preference for the local volume server.

Four replicas then ran on 2.5 GB on one machine, at a load average near 40 on 32 cores, and passed every check. One run:

| | From local disk | From the store |
|---|---|---|
| Receipt, p50 / p99 | 8.6 / 22 ms | 27 / 101 ms, for a mix with a quarter of local blocks |
| Backfill from three peers | 100 MB/s, their budget | 55 MB/s |

The p99 of transfers rose from 189 to 418 ms while one of the four replicas was away or backfilling. The full 200 GB has not been run.
## Review

| Fault | Fix |
|---|---|
| After a change of `archive_url`, the check at the start passed, and new segments went to the new bucket. The log was then split between two, and the old one looked unused. | Each move first reads the oldest or the newest archived segment. One lost object does not stop the moves. |
| One report can cite an abandoned block of any age. The core thread took an archived sequence file for a missing index, and scanned the winner from that block, through the store. | The index answers that it is pending, and is read in the background. |
| A timeout during a rebuild, for a block from the segment before, counted as damage. The store failed, and the next start needed the bucket. | The rebuild is postponed. It is also repeated after 3 s, not at the next seal. |
| Pages that the disk failed to read once were uploaded as zeros, and the original was deleted. | A second read must agree, as for a directory. |
| A read-back without an answer caused another upload, and each is a locked version. | Only a missing or wrong object does. |
| One thread found the receipts of all resubmissions and lookups, so one gateway's old numbers made the others wait for the store. | Archived receipts have their own thread. Their first read can be requested twice. |
| One timeout ended a backup or an audit. The cluster test had hidden that by repeating the commands. | These commands repeat the call. |

Suspected wrongly: an endless response header (the HTTP library limits it), and an interrupt that outlives a timeout.
A recovery that needs an archived sequence file still waits while the store is unavailable. A scan of the winner from peers would take longer.
Queries and feeds still share their threads with reads of the store, and a peer can use up the 256 MiB that are fetched again while it is unavailable.

The cluster test takes about 60 s on a loaded machine. SeaweedFS waits 15 s before it creates a volume, and signing and verifying 64 segments, the least that has a sequence file, take about 20 s. Its processes connect only to loopback addresses.

## The rules with their constants

The manual summarizes these rules of 0.4.0.

- An object is a plain copy of a file. Its name is the file's name and a digest of its content, so replicas can share a prefix, and no object is
  replaced, deleted or listed. The node needs only `PutObject`, `GetObject` and, with versions, `GetObjectVersion`.
- A file is deleted after the whole object has been read back and its reference is durable. The reference has a digest of each 64 KiB, and every read is checked against it.
- S3 gives the same refusal for a missing object and for a missing permission. So that answer, or a missing bucket, means a lost object only if the store supplies the node's `FORMAT` object.
- The reference also names the version that was read back. If the newest version is a deletion or has other content, the node reads that one.
- The segments from just before the older snapshot, and those without a table, stay local, so a start needs no object. While checkpoints are stalled, nothing new moves.
- A recovery reads objects only if a report cites a branch that is as old as they are. Without the store, the node fetches those blocks from its peers, and asks them for what it needs of an archived sequence file.
- Nothing moves to a store that supplies neither the oldest nor the newest non-empty segment that has moved. So copy the objects before you change the bucket or the prefix.
  If a bucket has lost both, run `zinnia node scrub`. Moves continue once it has repaired one of the two, provided that `BUCKET` names that bucket. Otherwise the node logs the line to write there.
  Repeat the scrub until it exits with 0. Each run fetches up to 256 MiB, and up to 256 MiB more after each move.
- Headers, commits and the history tree stay in the tables. An old block costs one range read, and an old receipt a second if its sequence file has moved too.
- No thread that a vote needs waits for the store: the block is unavailable to it until a background read has cached it. Six of the eight threads that read for peers may wait.
  A query or feed waits on an extra thread, and four of one bank delay only that bank.
- A call ends after 2 s plus 1 s for each MB, including two retries. After a call without an answer, reads fail at once for 1 s.
  Backups and audits make up to six attempts for each call.

Rebuilding a table reads its segments, so a start with a damaged table needs the store. A scrub rebuilds a sequence file whose object is lost or damaged.
Its table stays until that rebuild is complete. If the rebuild fails or the node stops, the next scrub starts it again.
