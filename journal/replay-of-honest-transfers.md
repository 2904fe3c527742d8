# Honest transfers that a replay reverted

**Found by** independent tests of the ledger and of recorded requests, on real processes. The fixes belong to rule version 3.

## A revocation that never happened

A bank limited a gateway and then rotated its admin key, and both branches had both entries. The gateway's five saved transfers became `REJECTED_GATEWAY_REVOKED`.
The replay took every limit by a replaced key for a thief's, and stopped the gateway from there on.

Now such a limit only grants nothing: the transfers are checked against the winner's limits. The branch's earlier transfers count toward that period limit, so a thief gains nothing.
Looking for the same entry on the winner would have read the winner from the fork on, and would still have reverted small transfers under any other limit.

`GatewayLimitTest.keepsPaymentsUnderALimitThatBothBranchesSetBeforeARotation` shows it.

## A withheld commit certificate

Three of seven seats saved a block, withheld its certificate until the deadlines had passed, and then presented it. Reports cite only their own committed tips, so the block counted as abandoned, and the replay skipped its transfers as late.
A key rotation, revocation or limit that was not final did the same.

A displaced commit certificate that is known before the decision proves more than `f` seats. So if the decision proves that many, every segment now counts as commit-certified.

| Other option | Why not |
|---|---|
| Always judge a deadline by the block's own time | One crashed leader can abandon a block. A planned committee change would then pay its transfer months late, with no faulty replica. |
| Only the blocks that a proof's commit vote names | A proof that names no new culprit is dropped, so the culprits choose whether it is there. |
| Cite presented certificates in reports | Gateways decode reports, and the certificate can arrive after the reports are signed. |

**Cost.** In such a recovery, a transfer of a block that really was abandoned executes too, unless its number was cancelled, as the library does. A passed deadline never proved non-payment.

**What cannot be fixed.** If the certificate stays hidden until after a decision that proves at most `f` seats, honest replicas have seen exactly what they see when the leader crashes before it forms one.
That run must not pay after the deadline, so this one cannot either, and a later epoch must not, because the payer may have cancelled the number for good. The receipt still gets its reversal proof.
The simulator's `SAVED_TRANSFER_IS_FOUND` now exempts only those decisions.

`DeadlineTest.replaysATimelyTransferWhoseCertificateTheCulpritsCanHaveWithheld` shows the fix, and the expected failure `replaysATimelyTransferWhoseCertificateUnprovenSeatsWithheld` what remains.

## A copy that the winner rejected: not fixed

One side saves a transfer and then a lower limit. Attackers give the winner both in the other order, and it rejects the transfer before the limit is final.

The winning side sees exactly a run without a fork in which the other side has crashed, and the bank really lowered the limit first. There the transfer must get a receipt although nothing becomes final, and must not exceed the limit. So it is rejected.
Then two saved receipts give one number opposite outcomes, and any recovery reverts one of them.

| Option, each only argued | Why not |
|---|---|
| Apply the transfer in the replay | The rejection is below the winner, so its receipt verifies as final and proves non-payment. |
| Prefer the branch that applied it | Attackers can do the same to both sides. |
| Defer the transfer until the limit is final | With 7 of 31 replicas down it gets no answer, and is paid when its period renews or the limit rises. A copy without its funds, or without a raised limit, is still rejected. |

`GatewayLimitTest.keepsASavedPaymentWhoseCopyALimitThatIsNotFinalRejected` is its expected failure.
