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

`DeadlineTest.replaysATimelyTransferWhoseCertificateTheCulpritsCanHaveWithheld` shows the fix.

## A certificate that unproven seats withhold: no fix is possible

Take 31 seats, a set `F` of 14, a set `V` of 7 others, and this schedule. `F` and `V` prepare block `B`, only `V` gets the prepare certificate and commit-votes, and `V` is then cut off.
The leader crashes, and the other 24 commit and go on without `B`. `V` returns, that chain becomes final, and a planned committee change ends the epoch. The reports of `V` cite `B`.

- In **run 1** nobody is faulty: the seats of `F` never got the prepare certificate. `B` is not saved.
- In **run 2** `F` also signs commit votes for `B`, and shows them only to the payer, who presents nothing until after the decision.

The 17 honest replicas of run 2 receive the same messages at the same times as in run 1. Any protocol, with any reports, therefore replays the same entries in both. Asking every seat whether it voted changes nothing, because `F` answers as in run 1.

**A deadline.** Let `B` have a transfer whose deadline is before the winner's time. In run 1 it was not saved in time, so it must not execute: with no faulty seat, a deadline would otherwise mean nothing. So it does not execute in run 2 either.
The two cases of `DeadlineTest` with `withholdCommit` are these runs: they give the ledger the same input and expect opposite outcomes.

**A replaced admin key.** Let a thief's entry in `B` revoke the bank's gateway, and let the surviving chain rotate the stolen key. In run 1 the revocation was never saved and the rotation is final.
If it executed, a key would act months after its final replacement, with no faulty seat, and a revocation cannot be undone. So it does not execute in run 2 either, where the same entry can be the bank's own.
The ledger cannot tell who signed it. The same holds for the key's approvals, and for a gateway that it registers with that gateway's transfers.

**A later replay does not close it.** Continue both runs, still alike: the payer's library cancels the late transfer, or the new admin key uses the entry's number. Run 1 must make that final, so run 2 does, and only then the receipt is presented.
The number now has a final result, and executing the saved entry too would execute it twice. Replaying only the numbers that are still unused would rarely apply, because the library cancels at the deadline, and would let a closed epoch's keys revive any abandoned block.

The receipt gets its reversal proof against at least 11 seats. The simulator's `SAVED_TRANSFER_IS_FOUND` exempts only such decisions.
The expected failures are `DeadlineTest.replaysATimelyTransferWhoseCertificateUnprovenSeatsWithheld` and `ReplayAuthorityTest.replaysARevocationWhoseCertificateUnprovenSeatsWithheld`.

**A second review confirmed this argument.** It assumes a decision without proofs, and extends to one that proves up to `f` seats: let that many of `F` also equivocate elsewhere in both runs. Run 1 stays within the fault bound.
The exemption was wider than the argument, because any change of the admin key since the epoch began satisfied it. It now needs a change on the winner above the fork, or by a later decision or replay.

## A copy that the winner rejected

One side saved a transfer and then a lower limit. Attackers gave the winner both in the other order, and it rejected the transfer before the limit was final.
That receipt verifies as final and proves non-payment, so the replay could not apply the transfer.

Now a transfer beyond a limit is skipped until the limit is final, which with at most 14 faulty seats it never becomes on one side of a partition. The same holds for the initial role of a gateway whose registration is not final.
The state does not know what is final, so the leader decides, and the outcome in the block records that, as it records a signature's verdict. A voter waits with a rejection until it has the `CONFIRM` certificate itself.
It also refuses a deferral under a limit that has been final for 10 s, or a faulty leader could withhold the receipt for good.

| Other option | Why not |
|---|---|
| Apply the transfer in the replay | A transfer with a final rejection would execute. |
| Prefer the branch that applied it | Attackers can do the same to both sides. |
| Order the limit after the gateway's earlier numbers | It misses the transfers that are saved after the admin has read those numbers, and a limit that was sent only to the winner. |
| A header flag that all limits are final | One bank that changes a limit in every block would keep it off. |

**Cost.** While finality is down, a transfer beyond a new limit has no receipt, and later transfers of its gateway overtake it. It is paid if its period renews or the limit rises first, unless it is cancelled.
A replica refuses an identical batch for 256 blocks, so a single resent transfer needs a failover, and on an idle chain can wait up to 100 s after it has tried every replica. Transfers within their limits cost nothing more.

The first version let a deferred transfer move its gateway's period after a fall of block time. A content-only block lacks that entry, so the state roots differed. A differential fuzzer found it, and the check now changes no state.

A copy that lacks funds, or exceeds a limit that was final, is still rejected. Those rejections are the ordinary answer while finality is down, and the reversal has its proof.

`GatewayLimitTest.keepsASavedPaymentWhoseCopyALimitThatIsNotFinalRejected` and `LimitFinalityTest` show it.
