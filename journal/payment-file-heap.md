# A large file exhausted the heap after it was paid

**Found by** reading, and then shown: the command began to pay 60,000 rows in a heap of 80 MiB, which cannot hold their receipts.

**Cause.** The command holds every payment with its receipt, and built both result files in memory beside them.

**Fix.** The results are streamed, and the command compares its heap with the file before it sends anything.

100,000 pacs.009 transactions with the longest identifiers ran in 344 MiB on four replicas. The first run used about 2 KiB for each. A repeat whose journal held saved receipts nearly filled that heap,
so the first guess of 3 KiB became 4 KiB.

**Cost.** 500,000 transfers need a heap of 2 GiB, although a smaller one often sufficed.

**Test.** `PaymentFileTest.sendsNothingFromAFileThatExceedsTheHeap`.
