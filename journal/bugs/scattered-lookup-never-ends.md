# A lookup of many old payments never ended

**Found by** independent tests of the payment index, the payment commands and the HTTP gateway.

**How it showed.** A file with 600 duplicates in 600 archived blocks stayed pending in every run, and so did 4,000 returns on a local disk. After SIGTERM, a bulk request kept repeating its lookups, and got no response.

**Cause.** A replica read all blocks of a call before it answered. The call's timeout is 5 s, and each retry asked for the same keys.

**Fix.**

- With `accepts_partial_answer`, a replica answers after 1 s or 1 MiB, and lists the keys that it has not searched. It always answers the first key. A library of 0.4.0 does not set the field, and so never takes a part for "absent".
- `ReplicaSearch` keeps its state for each key. After 1 s all replicas take part, each from another offset, so they share the blocks instead of all reading the same ones. A timeout divides the keys of a call by 16, which is for replicas of 0.4.0 and for slow links. A replica that has failed is asked again while others make progress.
- A search fails after 20 s without an answered key. Otherwise one faulty replica could keep it open for hours with one denial a call.
- If all replicas fail at once, a search that has answered parts keeps them, and asks again each second within those 20 s. The first fix lacked that, as an independent test of it found. An epoch change fails all running calls, so the command began each chunk again. A second change about a minute later ended a file of 12,000 returns with exit code 3.
- Each submission gets its answer when that arrives, because a command gives up after 30 s without a result. The newest submissions get an eighth of each batch, so that one duplicate does not wait for a file.
- `PaymentLookups` repeats only the keys without a result, counts its timeout from a failure, and ends with its request.

**Rejected.** Only halving the call after a timeout. Each halving wastes 5 s and the replica's work, and a call of 4,096 keys needs up to twelve.

**The other requests.**

| Request | Its work |
|---|---|
| The old entries of imported keys | One block for each call. They were 64 separate searches, and are now one, with the same rules. |
| Repeats on the submit stream | Each entry gets its own answer. |
| `ResolveBlocks`, `GetBlockProof` | Headers, which are always local. |
| `ListAccounts`, `ListPastAccounts` | At most 256 pages. A statement falls back to the proven balances. |
| Admin entries | At most 256. They are not answered in parts, because one request submits them in one batch. |

**Measured.** One run each, with four replicas on four cores of a busy machine. The originals are in 600 blocks of the peak's size, in an object store that answers in 30 ms.

| File | Replicas | Time |
|---|---|---|
| 600 duplicates, one from each block | 0.5.0 | 10 s |
| The same | 0.4.0 | 25 s |
| 100,000 duplicates in random order | 0.5.0 | 674 s, with the default timeout |
| 100,000 returns in random order | 0.5.0 | 334 s, with the default timeout |

The large files are slow because each batch of 1,024 duplicates or 4,096 returns needs most of the blocks again. The lookup of the returns printed no progress for five minutes. The 4,000 returns settled in 16 s.

**Test.** `PartialLookupTest`, `FindPaymentsTest` and `PaymentLookupsTest`.

**Cost.** Two fields in the gateway API. If no replica answers, a lookup of many keys takes up to 20 s to fail, instead of 5 s.
