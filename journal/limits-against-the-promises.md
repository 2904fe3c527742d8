# Five limits compared with the promises

A review asked whether these [limits](../docs/guarantees.md#limits) break a promise. The verdicts are by argument. A sixth limit was [a bug](defects-retired-keys.md#a-quorum-refuted-a-real-checkpoint).

## A copy without its funding credit

The winner has a saved rejection of the transfer, and the displaced branch has a saved application of the same number. One history holds only one of them, so every recovery reverts a saved result.
The rejection stays because [it can be final, and its sender may have paid again](replay-of-honest-transfers.md#a-copy-that-the-winner-rejected).
The winner's replicas cannot tell the copy from an ordinary transfer without funds, so only a ledger that saves no such rejection avoids it. It takes more than `f` faulty seats, and the reversal has the proof of promise 2.

## A second claim or a gap abort

It takes a fork, and the reversal has its proof, so promises 1 and 2 hold. If both branches paid one order, or used one number, one entry must be reverted.
The replay also reverts the claim's other transfers, which discards honest work. [An attempt to keep them](paying-once-in-the-client.md) paid an order twice, and a safe fix is not shown to be impossible. So this is a known issue.

A late transfer must not execute as a new entry. One without a key cannot be matched with the other journal's orders, so sending it again could pay twice.

## A feed has no proof of completeness

Promise 5 is about honest replicas, and the feed's promise requires that the bank's own one is honest. That replica [checks what others supplied](event-feed.md#removing-repeats), so no promise is broken.
A proof is possible, but needs a commitment to each bank's events in every header.

## A feed after a lost branch

No honest replica has the branch's entries, so no protocol can list them for a bank that never received them. A final feed delivered none of them, so its books equal the ledger without a reversal.

After a restart, only the program has the saved events that it booked. `LostBranchException` gives it the height above which to withdraw them, and a cursor.
[Continuing silently would credit a transfer twice, and a cursor with all those receipts has no bound](defects-missing-branches.md#a-reversal-that-nobody-can-prove).

## Lost signatures of the other branch

These are the gateways' signatures of entries. Proofs against replicas consist of certificates, and receipts, reversal proofs and the replay need only [the content](../docs/protocol.md#content-only-blocks), which the results root authenticates.
So no transfer, outcome or proof is lost, and no promise is broken. It also takes the loss of every honest holder's disk before the backfill.
Fetching whole blocks before writes resume would avoid it, at about four times the bytes.
