# An event feed that books exactly once

## The problem

The promise is that a bank's feed, less its reversals, is exactly its applied transfers. Checks of commit f7d76ed broke it in five ways.

| Fault | Effect | Cause |
|---|---|---|
| The only honest holder of a commit certificate lost its disk. | A credit was delivered twice, with no reversal. | The replica moved the cursor off the displaced blocks silently. |
| A consumer resumed at a replica that had missed the recovery. | 1,000 credited instead of 500. | Displaced events arrived after their reversals. |
| The bank's replica lost its peers. | 46 empty batches in 45 s, not stale. | Nothing compared a replica's progress with anything. |
| The bank's replica was excluded. | Its cursor hid all later events. | The library stored whatever cursor the replica sent. |
| A displaced block was corrupt, or not backfilled. | 0 of 6 reversals. | A branch that could not be read was dropped from the list. |

A failover also repeated events by design, so every integrator wrote the same deduplication.

## Where the evidence lives

| Option | Verdict |
|---|---|
| The library presents the receipts that it has delivered. | Lost at a restart of the consumer, and no help for other languages or the released library. |
| A batch says "everything above height H is withdrawn". | Needs no blocks, but a consumer that follows the old documentation ignores it and books twice. |
| The cursor holds the proof of its block. | Chosen. It is stored with the effects, and protobuf keeps unknown fields, so released gateways carry it too. |

The replica treats the cursor's certificate as a presented receipt, and refuses until it can withdraw the events. If no replica holds the blocks, the refusal
lasts, and names the height from which to resume by hand. The cursor also names the block of the last event, so a bank with no event on the branch never waits.

The same proof bounds the cursor: the library advances only to a block that a batch proves. That makes progress measurable, and one rule then covers the isolated
replica, the liar with empty batches and the replica in an old epoch.

## Removing repeats

Nothing proves that a replica omits no event, so the bank's own replica must still check what others supplied.

| Option | Verdict |
|---|---|
| Drop everything up to a watermark. | Hides exactly the omissions that the second pass is for. |
| Keep the delivered ids in memory. | Exact, but lost at a restart, and unbounded during a long outage. |
| Keep a count for each block in the cursor. | At 16 blocks a second, 57,600 elements after an hour, written with every batch. |
| Keep one count. | An omitted reversal and an omitted event cancel out. |
| Keep one keyed sum of the ids. | Chosen. Its size is constant. A withdrawal subtracts its event, so the sum does not depend on the branches that a feed passed. |

The key never leaves the gateway, so a replica cannot choose omissions that cancel. The cost is that a difference says only *that* something is missing: the feed then repeats
the whole range and says so. Honest replicas can cause that too, if a late certificate or a resubmission changes the set of reversals between the two passes.

A replica that is proven faulty loses its confirmations, and the same check runs from an anchor 16,384 to 32,768 blocks back. Going back to the feed's start would be
complete, but would read up to 200 GB after every recovery. `account statement` covers older omissions.

## Cost of reversals

Each displaced block's proof hashed the whole branch: 4.7 ms a block in a profile of a long fork, and quadratic in total. The branch now keeps its interior history nodes, which
took 0.03 ms in that profile. A batch ends after 2,048 reversals, inside a block if necessary; 65,536 of them with their current receipts exceeded the 64 MiB response limit.

## Reads on a replica without a quorum

The first version of the fix marked every read in `NO_QUORUM` as stale. That was wrong for a balance without a proof: `stale` had always meant a checkpoint's state, which no recovery changes,
and such a replica may be on the losing side of a fork. It now refuses that read if the banks that it cannot reach form a quorum, so the library fails over. Otherwise every quorum
contains a replica that it hears, and it answers as before. Proven balances and feeds are marked in both cases.

## Unread responses

gRPC queues a stream's status behind its unread messages, so closing a stream frees nothing, and its public API has no reset. Cancelling the call's context with a timeout
sends one, but depends on gRPC's internals and on a peer that still reads its socket. The replica closes the connection instead, which also ends that caller's other calls.
