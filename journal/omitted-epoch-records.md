# Documents that omit the epoch records

**Problem.** Each receipt and trust anchor held every epoch record. After 1,000 committee changes of 31 seats both had 25 MB, and a gateway needed 10 s to start.
Those test records have no reports. Real ones are larger, and reached the 128 MiB of a document after an estimated 300 epochs. The history also copied its lists for each record, and searched every committee for each new key.

**Decision.** After epoch 8 a document names the records by a hash chain, and an anchor has a summary of its epoch. `EpochHistory` keeps its methods, and loads the omitted records
the first time that one needs them. If it cannot, it throws, and there is no verdict. So no rule has a second form, and the code that uses the history did not change.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Put the retired keys into the anchor | Key reuse and attribution would need no records. But the anchor grows with each replaced key, and older receipts and feeds need the records anyway. |
| Skip the check for reused keys under a compact anchor | Two verifiers would disagree about one record. |
| A Merkle tree of epochs, with a path and a committee in each document | A committee of 31 seats is 10 KB of JSON, which alone misses the target. It needs a new call in the gateway API too. |
| A receipt carries the record that closes its epoch | 25 KB. It helps only a reader whose anchor is of exactly that epoch, and only if the change has no new key. The receipt names that record instead. A reversal proof does carry it, since a recovery has no new key. |
| Compact from epoch 1 on | The first fork's proofs would need a third file. |

## Measurements

31 seats, one new key in each epoch, a cold process on a machine with a load average of 35 to 50.

| After 1,000 epochs | Before | After |
|---|---|---|
| Receipt with 31 signatures | 25.4 MB | 7,060 bytes |
| Trust anchor (the genesis file has 15.5 KB) | 25.4 MB | 33.9 KB |
| Reading the anchor and starting a client runtime, ms | 10,364 (one run) | 853, 799, 784, 949, 1,030 |
| The same with the genesis file in epoch 0, ms | | 946, 808, 852, 821, 870 |
| Records file | | 8.1 MB |

`zinnia verify` with the genesis and 250, 500 and 1,000 records took 4.2, 5.9 and 8.7 s, and again 3.6, 5.1 and 8.9 s. The TypeScript verifier, which computes Ed25519 with
`BigInt`, took 25, 57 and 239 s for 100, 250 and 1,000 records, and 0.5 s with the current anchor instead.

A receipt's Merkle paths do not depend on the epoch, but on the block and the height. With 8,192 entries in the block and a descendant it has a computed 9.3 KB, and with a winner path at height 2^28 it has 11.4 KB.

## Costs

- The chain id authenticated a whole anchor up to the stolen keys of a committee. It says nothing about a summary, so each verdict with such an anchor shows the fingerprint.
- A gateway that needs the records before its prefetch has ended waits for them on its event loop. Failing the response instead would have blamed honest replicas.
- A feed always loads the records, because its cursor refers to the displaced blocks of every recovery.
- The Java history holds all loaded records in memory. An incident bundle still has all of them.

## Found on the way

A client that saw another successor fetched only the first response of that replica's records, so it missed a second successor beyond it. It now fetches all responses.
