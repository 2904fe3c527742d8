# Packed receipts, and receipts for repeats

## Problem

Each receipt had its own Merkle path, which one thread built, encoded and encrypted. A stream also got two messages for each block: its receipts, and later its final proof.
On 31 machines the 1% of repeats cost as much as all other receipts, 0.11 cores, because each read a whole block and rebuilt its results tree.

**Roofline.** A receipt needs its 66 bytes copied, about 100 cycles at the replica, and two hashes at the client. A repeat needs one read and 14 hashes.

## Receipts

A stream's results of one block share one multiproof. The client keeps the nodes that it has computed, and a receipt's path is a view of those, so each receipt is still a whole document.
One receipt thus retains the nodes of its message. If a replica sends mostly results that nobody awaits, the client copies the paths instead.

One thread, a block of 15,200 entries, medians of five on a loaded machine. The block proof is not included.

| Adjacent results | Format | Bytes for each | Encode, ns | Parse and verify, ns |
|---|---|---|---|---|
| 4 | A path for each | 522 | 729 | 2,369 |
| 4 | Multiproof | 179 | 280 | 1,526 |
| 256 | A path for each | 522 | 821 | 1,290 |
| 256 | Multiproof | 68 | 87 | 636 |

The feeds' shared path suffixes were rejected by calculation: about 150 bytes and a protobuf object for each result.

A final proof now waits up to 200 ms for the stream's next receipts, which halves the writes. That and the multiproofs were measured together, with 4 replicas, 130 gateways each at 75 single entries a second, on a quiet machine, alternating:

| | Before (8160a576) | After (69d097b3) |
|---|---|---|
| Gateway thread, cores | 0.218, 0.196, 0.207 | 0.163, 0.175, 0.170 |
| Client loops, cores | 2.35, 2.14, 2.15 | 2.03, 2.10, 2.00 |
| Saved, p99 in ms | 473, 460, 472 | 472, 471, 466 |
| Final, p50 in ms | 579, 573, 570 | 589, 590, 593 |

So a typical gateway gains only 18%, and waits 17 ms longer for finality. Its cost is for each message: sockets and TLS are 60% of the replica's thread, and signing and sending 57% of the client's.
A message still has two block proofs of at least 1.7 KB each for 4 receipts. One certificate for several final blocks would save a quarter of the bytes and delay finality by 100 ms more; it was not built.

A submission now creates its futures only for their callers, with one object for each instead of four. That was not measured alone.

## Repeats

A replica keeps an *outline* of each recent block: the roots of its subtrees of 128 leaves, and the outcomes that are not `APPLIED`. For a repeat it reads one or two batches from the log and hashes one subtree.
That read has no checksum, so the subtree's root checks it, and any mismatch falls back to the whole block. Outlines take at most 24 MB, which is four minutes at 300,000 a second.

| | Whole block | Outline |
|---|---|---|
| One receipt, without the read, on a loaded machine | 8,561 µs | 122 µs, and 7 µs and 5 KB for each block |
| Lookup thread on 31 machines, one run each | 0.11 cores at 214,000 a second | 0.025 cores at 283,000 |

Keeping whole trees would take 1.2 GB a minute. A repeat of an older block, a replay block or one from before a restart still costs the whole block, once for all lookups that wait for it.
