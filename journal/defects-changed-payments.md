# Each report interpreted a recovery by itself

**Root cause.** The console, the commands, the bundle and the exports each derived a displaced entry's effect. They took currencies, identities and epochs from one history, although these can differ between branches.

**What prevents it.** `Reversal.selectContent` chooses the entry whose effect counts, and the console and the command share one classification. A currency comes from the transfer's own branch, and a reversal's reference from its content.

## A cancel that lost to its transfer had no net change

**Found by** reading the project's records, and shown by an independent test of the auditor's tools.
A displaced cancel's transfer of 700 was applied on the winner. `transfer reversals` gave the payer -700, while `incident show` and the auditor's files gave 0.

**Cause.** Two places chose the entry whose effect counts, and `IncidentAnalysis` looked only at the displaced one.
**Fix.** Both use `Reversal.selectContent`. Stored summaries have a new name and are computed again. A bundle of format 1 or 2 states the old figure, so rejecting it would
invalidate released data: the verifier gives the recomputed net changes and says so.

**Cost.** Bundle format 3, which earlier verifiers refuse.
**Test.** `NetChangeTest.countsEachTransferInItsOwnCurrency` and `correctsTheNetChangesOfAVersionTwoBundle`.

## A reverted payment had the wrong currency, or none

**Found by** an independent test of the auditor's tools.
A funding account was opened in USD on the displaced branch, and its id in EUR on the winner. Every honest bundle was then invalid, because the net changes did not sum to zero.
In another run the console exported `900 XXX` for an account that was opened after the last checkpoint.

**Cause.** A displaced approval counted only if the surviving state lacked the account. The console took "not in the checkpoint" for "not open".
**Fix.** On a branch, the last applied opening or approval gives the currency, since an open account admits only approvals of its own. A bank's list takes the genesis currency of either account first,
and the console reads the committed state.

A bank's list still saw only its own reverted approvals, so it had the winner's currency if only other banks had approved the account. It now asks the feed for every displaced opening and approval of the bank's accounts (`include_openings`), also kept and replayed ones.
They are proven, but a replica can omit one, so `transfer reversals` takes the last that any replica of its majority proves. Other feeds are unchanged.

**Tests.** `NetChangeTest`, `DisplacedCurrencyTest`, `ReversalCurrencyTest` and `ChangedPaymentsTest`.

## A reverted payment had the currency of another branch

**Found by** an independent test of what a bank is told after a fork.
With three branches, one opened an account in EUR, and another credited the same id in USD. The bank's list, its camt.054 and the console reversed that credit in EUR.

**Cause.** The list took the incident's last displaced opening at a lower height, whatever its branch.
**Fix.** An opening counts only under the certificate of the transfer, which proves that both are on one branch. A feed with openings delivers those of shared blocks again for each branch.
The first part alone would lose an opening that two branches share.

**Cost.** Such a feed reads a shared displaced block once for each branch. Other feeds are unchanged.
**Tests.** `ChangedPaymentsTest.ignoresAnOpeningOfAnotherBranch`, `DisplacedCurrencyTest` and `EventFeedTest.repeatsABlockUnderAnotherCertificateOnlyInAFeedWithOpenings`.

## The list of changed payments could have two rows for one transfer

**Found by** reading the code, in an independent test of what a bank is told after a fork.
Only in a unit test. Two proofs of one displaced transfer, one before its rejection became final and one after, gave a `NOT_EXECUTED` and a `REVERSED` row, each with the whole `net_change`.

**Cause.** The rows were keyed by content and kind, and these two kinds are the same correction.
**Fix.** The rows are keyed by content and the direction of the correction. `REVERSED` replaces `NOT_EXECUTED`, since a final rejection stays.

**Cost.** None.
**Test.** `ChangedPaymentsTest.listsATransferOnceIfItsRejectionBecomesFinalBetweenTwoProofs`.

## Two reversals had one AcctSvcrRef

**Found by** a review of the camt exports, and then shown in a test with constructed proofs.
A recovery that reverts a transfer can leave its number unused. Another transfer takes it, and a second recovery reverts that one too. Both reversals had the reference `GATEWAY/SEQUENCE/DR`, so a bank that books each reference once skipped the second.

**Cause.** A sequence number identifies an entry only in one history.
**Fix.** A reversal's reference has a hash of the entry's content. Reversals of blocks of rule version 2 or earlier keep theirs, because a bank may have booked an export of version 0.2.0.

**Limits.** One transfer that is reverted, sent again and reverted again is one entry, with one reference. Statements and `NOW_APPLIED` rows keep the sequence number, which only a later fork that displaces that block can give to another transfer.

**Test.** `ChangedPaymentsTest.givesDistinctReferencesToTwoRevertedTransfersWithOneNumber`.

**Since then.** Since 0.4.0, the reference of a payment id is a hash of its bank, id and operation.

## A cancelled credit "may still execute"

**Found by** an independent test of the auditor's tools.
A displaced payment's number had a final cancel, and the credited bank's list said `NOT_EXECUTED` for good.

**Cause.** `Disclosure` hid every receipt of other content from the payee, also that of a cancel.
**Fix.** A cancel has nothing to hide, so it is disclosed. Another transfer under the same number stays hidden, and the payee's action is the same for both kinds.

**Test.** `NetChangeTest.tellsThePayeeThatItsCreditIsCancelled`.

## A case ignored a reverted receipt, and called piped files invalid

**Found by** an independent test of the auditor's tools.
`zinnia verify BUNDLE RECEIPT` had no finding on an applied receipt that the bundle lists as reverted. Two valid receipts from pipes were invalid. An invalid case still wrote the banks' CSV files.

**Cause.** `CaseAudit` kept only a bundle's summary, the command read each file twice, and each bundle published its files by itself.
**Fix.** The documents are verified first, and a bundle's displaced blocks and reverted entries are compared with their receipts. `CaseFile` reads a pipe once, and refuses a piped bundle with exit code 2.

**Test.** `VerifyCommandTest.findsTheDisplacedReceiptOfACaseInItsBundle`, `readsEachPipeOfACaseOnceAndRefusesAPipedBundle` and `writesNoReversalFileForAnInvalidCase`.

## export-accounts counted a replayed approval in the wrong epoch

**Found by** reading, in an independent test of the operator's tools, and then shown in a test with signed receipts. It was not run with a real fork.

**Cause.** The ledger keeps a closed epoch's approvals until the replay ends. The export counted each in the epoch of its block. So it could miss a funding account or a credit limit whose quorum a replay completed, or invent one from replayed and later approvals.
**Fix.** An approval in a replay block counts in the previous epoch. That has no cost. A replay that spans a second recovery is still counted by that rule, although its approvals can be older.

**Test.** `ExportAccountsTest.countsAReplayedApprovalInTheClosedEpoch`.
