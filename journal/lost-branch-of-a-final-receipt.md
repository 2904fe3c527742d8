# Lists were complete although a final receipt was displaced

**Found by** a code review. A displaced receipt with a `CONFIRM` certificate was presented, and the lists of changed payments stayed complete. That takes more faulty seats than finality withstands, and the loss of the branch's commit certificates.

**Cause.** A replica stored only `COMMIT` certificates as late ones.

**Fix.** It also stores a displaced `CONFIRM` certificate. That marks its epoch's lists and bundle as incomplete until a branch with a commit certificate contains the block.

**Rejected.** Gossiping it: a checkpoint certificate in a status vouches for its state root, so honest replicas would confirm what retired keys have invented.
Listing a branch from it: the commit certificates of a listed block are not examined, and only those yield proofs.

**Cost.** Only the replicas that get the receipt are marked, and not one whose backfill has yet to reach its height. Retired keys can mark a list in this way too, as with an invented commit certificate.

[A later fix](final-receipt-marks-one-replica.md) marks the other replicas too.

**Tests.** `LaterEpochProofTest.marksTheIncidentOfALostBranchThatOnlyAFinalReceiptShows`, `MissedBranchTest.namesTheBranchOfAFinalReceiptInTheBundle`, `RetiredKeyTest.storesAPresentedCheckpointCertificateWithoutNamingItInAStatus`.
