# A journal did not reopen in the heap that wrote it

**Found by** an independent test of the client library, once, with 136,000 non-final orders.

**How it showed.** With two of seven replicas down, a gateway held 250,000 saved receipts in 302 MiB. Its next start ran out of a 512 MiB heap. With 136,000, the 183 MiB became 390 MiB. Orders without receipts were not affected.

An independent test of the commands found a second route. A host was killed while it sent a file of 36,000 rows, a standby paid the file, and the first host was killed again while it completed its journal. Each released submission had a stored receipt, so every later run exhausted a heap of 196 MiB, which the command had accepted.

**Cause.** Received receipts share their block's proof and have a packed path. The journal decoded a header, a certificate and a list of hashes for each one.

**Fix.** Decoding an entry interns the block proof, packs the path and shares the content. The stored receipts of final submissions use the same decoder.

**Cost.** One hash lookup for each stored receipt. The file still has one proof for each receipt.

**Test.** `JournalHeapTest` checks the shared objects. The case with 250,000 receipts now reopens in 320 MiB, where its writer took 307 MiB.
