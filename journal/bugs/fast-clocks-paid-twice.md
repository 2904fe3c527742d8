# An order of fast clocks was forgotten before its date

**Found by** a review of [the rules for creation times](../order-creation-times.md). A second review found that [the fix for slow clocks](false-fall-revived-forgotten-orders.md) depended on the client's trust anchor, and had moved a test of the ledger to a model of the client.

**How it showed.** The clocks of a gateway and of the replicas were three days ahead. After their correction and an epoch change, the ledger forgot the order within two days. On the third, its repeat paid again.

**Cause.** When block time fell, the ledger lowered its marks and its expiry time, and lost the old values.

**Fix.** Version 5 discards neither by itself.

- No mark is lowered, so the horizon waits until the false date has passed. An admin quorum ends that by deciding the unchanged retention, which had no effect before. A changed retention keeps the marks, so that nobody lowers them by accident.
- The expiry time is still lowered, or no bank could pay. The state keeps the old value, and restores it a minute after block time has passed it. That protects every client once slow clocks are corrected.
- While they are still slow, only a client's own clock can tell. A client with a compact history now loads the omitted epoch records before it sends an order that is over a minute old.

| Rejected | Why |
|---|---|
| Keep only the falsely dated heights, and forget the later ones | It protects the same orders, and would need no decision. But one forgotten height is the bound of every lookup, merge and transfer of index runs, replay and audit, and clients of 0.4.0 infer from a header's horizon what is forgotten. |
| Wait only if a group was dated in the future | Content-only and replay blocks lack the group headers, and must give the same state root. |

**Cost.** After over `f` clocks were more than a day ahead, the index grows until that date or the decision, even if every gateway's clock was right. Those clocks can already stop writes. A library of 0.4.0 that holds a false expiry time needs a second epoch change, or the decision and then up to two retentions.

**On four real replicas** with a retention of five minutes and clocks three days ahead, the repeat paid again before the fix, and got its first receipt after it. After the decision the horizon passed the order. With clocks a year ahead, new orders still paid after the correction (one run each).

**Tests.** In `HorizonTest`, against the ledger alone: `expiresAnOrderOfFastClocksBeforeItIsForgotten`, `keepsAnOrderExpiredAfterBlockTimeFallsFalsely`, `restoresEachLoweredExpiryTimeAMinuteAfterItAlsoFromASnapshot` and `keepsTheMarksOfFalseClocksIfTheRetentionChangesOrItsConfirmationIsUndone`. The simulator's `RetentionTest` expected the horizon to pass such blocks by itself, which was the bug. It now expects that only after the decision. The client has `RecordDownloadTest.paysNoOrderThatHasExpiredInAnOmittedEpoch`.

## What remains

If those clocks were ahead by more than the retention, and stayed so for longer than it, the ledger has forgotten some orders before anyone could know. A repeat pays again while their dates come again. `paysNoOrderAgainThatFastClocksHaveOutlasted` is an expected failure.

No rule on the remaining state can prevent that and let banks pay. A gateway can be less fast than the replicas, so the forgotten orders can have any creation time up to the false expiry time. A new order of such a time differs from a repeat only in its id, which is gone.

| Option | Why not |
|---|---|
| Refuse all of those times | No bank could pay until the false date. That is [the bug](corrected-clocks-refused-orders.md) that lowering the expiry time fixed. |
| Refuse only the times of the false blocks | It stops all payments at a later date, and misses every gateway with another offset. |
| Lower the horizon, and index the old blocks again | Clients of 0.4.0 never take a lower horizon, so the ledger would skip their groups. The audit, the reversal proofs and the statement references rely on a horizon that only rises. |

## Two equal proposals

A review noted that banks can lower the marks by accident: they change the retention, and then also decide a second proposal with the same values. The ledger cannot tell that from the deliberate decision, which has the same entries. Comparing the proposal's date with the first decision would miss a proposal that is created again after a timeout.

Only an operation of its own would separate them, and it was not added. `proposal show` and `proposal sign` now state this effect to each signer. It needs marks over a day ahead, and a quorum's signatures on both proposals.
