# Confirming a reversal's disposition

A reversal without a `current` receipt means `REVERTED`, and nothing proves that absence. [Three fixes](bugs/feed-confirmed-a-stripped-reversal.md) let the feed deliver or defer such a claim and correct it after the audit. Each left a path on which the correction never came.

| Option | Verdict |
|---|---|
| Defer every such reversal to the audit | A saved feed would keep displaced credits while its own replica is down, and an excluded bank has no audit. |
| A new disposition, "undetermined" | It changes the API and the HTTP gateway, and the cursor would have to hold any number of open events. |
| Read the reversals from `f + 1` feeds | One absent receipt in each block would multiply a large fork's traffic by `f + 1`. Replicas also divide late branches differently. |
| Present each such receipt with `SubmitReceipt` | Chosen. It needs no change of the API, the nodes or the cursor, and it also works for a branch that no replica has. |

Only the last was built.

## The rule

`ReversalProof.isDispositionProven` holds if there is a current receipt, and the headers show that it is of the same use of the key. Such a reversal is delivered as before. For any other, `ReversalConfirmation` needs one of these:

- An answer that proves the disposition.
- The answer of the bank's own replica, or of the only one that the caller allows.
- The same answer from `f + 1` replicas. After a fork of four seats `f` is 0, so it needs at least two.

The supplier counts as one. A query goes to the replicas that confirmed the last one, and after a second to all. After 15 s the feed tries another supplier. It also leaves one that omitted a receipt of the winner or the replay, which would otherwise cost a call for each entry.

Up to 32 queries are open, across the batches that have arrived. `BatchConfirmation` delivers the confirmed prefix of a batch with its own cursor. Without that, an HTTP gateway that opens a feed for each request would never finish a batch of 2,048.

`SubmitReceipt` also returns a later order with the same key, which a replica's feed omits. The library counts that answer as an absence, so that both sources agree.

The audit's sum still covers the current receipt, for an own replica that is proven faulty later.

## Cost

- Kept, replayed and rejected entries have a proof, so they cause no call. The library makes one more lookup in an identity set for each.
- An unproven reversal at another bank's replica costs one call to the own replica, or `f` or more to others. The limit is 32 for each round trip: about 200 a second at 150 ms, by calculation. With seven replicas, four proxies and the clients on three cores, two feeds each took 8.7 s for 2,000 of them and 2,000 replayed ones.
- A feed that reaches neither its own replica nor `f + 1` others waits at such a reversal. Lookups have the same bound.
