# Scattered account numbers

**Found by** an independent test of the ledger. With 16,040 accounts whose numbers were spread over 32 bits, and the minimum heap, a recovery ended the honest replicas with an `OutOfMemoryError` at every start.

**Cause.** `SparseArray` sized a leaf by its highest offset, up to 4,096 references for one page. That was 32 MiB for a bank, and a recovery holds three ledgers, which share pages but not these tables.
Gateway ids use the same class, and every checkpoint scanned all those slots.

**Fix.** A leaf is a sorted array of its present elements. Consecutive ids are found without a search, and others in at most 12 steps. An insertion moves at most 4,095 elements.
A third level with leaves of 256 references would still take 1 KiB for a lone page. The cost is one more load for each lookup; it was not measured.

**Test.** `SparseArrayTest.allocatesInProportionToTheNumberOfScatteredElements` measured 6,576 bytes for each of 4,000 pages before, and allows 256.
