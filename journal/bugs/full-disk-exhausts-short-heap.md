# A full disk ended a node whose heap was short

**Found by** reading the code.

**How it showed.** A node had `-Xmx400m` and 30 million accounts, and a limit on the file size stood for a full disk. It showed `storage failed`, reloaded its replica, and exited with `OutOfMemoryError` about 25 s later.

**Cause.** If no file could be mapped, balances went to the heap without a limit. A reload makes a second copy of the state, because the last head keeps the first.

**Fix.** `OverflowFiles` throws, and the replica is discarded as after any storage failure. The failure also requests a collection, which frees the discarded ledger's files. The exception is no `UncheckedIOException`, so no reader takes it for a damaged snapshot.

In the same run, the node named the cause and retried for a minute. It was active 32 s after the limit was lifted.

**Tests.** `ShortHeapTest.failsACopyOfTheStateThatFitsNeitherTheHeapNorTheDisk` and `OverflowFilesTest`.

**Cost.** A node with a short heap fails as soon as a file of 4 MiB does not fit, even if its heap had some room beyond the budget. A start in that condition fails with the same message.
