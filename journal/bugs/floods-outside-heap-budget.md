# Gateway calls and the batches of faulty seats were outside the heap's budget

**Found by** reading the code. No exit was seen on real processes.

**How it showed.** By calculation, calls could hold three eighths of the heap beside shares that had divided four fifths or more. Ten faulty seats could hold 1.6 GB of batches beside a share of 512 MiB, because each has four accounts.

**The signature tables** were listed too, which was false for the shares: `HeapBudgetTest.subtractsTheSignatureTablesFromTheShares` needed no change of the code. They were missing only from `heap_required_bytes`.

**Fix.** Both floods now fit the collector's part of the heap, where they make the node slower.
- Calls with one request hold at most an eighth, and responses a quarter, of that part or of 288 MiB. Streams keep their limit, because they are in direct memory.
- While the pool exceeds its share, only an origin's own batches get an equal part of it. The accounts for fetched batches get their minimum.
- A heap that is too small for this, which is below about 600 MB for 4 seats and 2 GB for 31, keeps [a reserve](../heap-reserve.md).

| Option | Verdict |
|---|---|
| A share for each flood | About 900 MB, which 16 GiB with 200 million accounts need for the keys of a ten-minute fork. |
| Subtract what the buffers hold | The shares follow only after 500 ms, and live copies cannot shrink. |
| Lower quotas for every origin | Two faulty seats could then throttle a busy bank. |

**Tests.** `HeapBudgetTest.fitsAFloodOfCallsBesideAllShares` and `BatchQuotasTest.fitsTheBatchesOfFaultySeatsBesideAllOtherLimits`.

**Cost.** With 24 GiB, the responses of all calls get 256 MiB instead of about 6 GB, so at most three lookups of 32 MiB are built at once. A replica whose pool is over its share holds fewer fetched batches. The steady path reaches neither limit.

**What is left.** The sum counts the tolerated number of faulty seats, and assumes that the correct origins' batches fit the share.
