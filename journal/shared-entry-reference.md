# Two reversals had one AcctSvcrRef

**Found by** a review of the camt exports, and then shown in a test with constructed proofs.

**How it showed.** A recovery that reverts a transfer can leave its number unused. Another transfer takes it, and a second recovery reverts that one too. Both reversals had the reference `GATEWAY/SEQUENCE/DR`, so a bank that books each reference once skipped the second.

**Cause.** A sequence number identifies an entry only in one history.

**Fix.** A reversal's reference has a hash of the entry's content. Reversals of blocks of rule version 2 or earlier keep theirs, because a bank may have booked an export of version 0.2.0.

**Limits.** One transfer that is reverted, sent again and reverted again is one entry, with one reference. Statements and `NOW_APPLIED` rows keep the sequence number, which only a later fork that displaces that block can give to another transfer.

**Test.** `ChangedPaymentsTest.givesDistinctReferencesToTwoRevertedTransfersWithOneNumber`.
