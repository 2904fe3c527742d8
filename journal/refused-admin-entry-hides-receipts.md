# One refused admin entry hid the receipts of the others

**Found by** an independent test of [the relayed key rotation](relayed-rotation-without-receipts.md).

**How it showed.** A `submitAdminEntries` call had a rotation and a later entry of the old key. The rotation was applied, and the call returned no receipt. An entry whose number another one had used had the same effect.

**Cause.** One refused entry fails the whole request, and the library only repeated that request.

**Fix.** `SubmitGovernance` has `admin_lookups`, which returns receipts and submits nothing. After a refusal of several entries, the library looks up each one alone, for up to 2 s at a replica.

**Rejected.** Checking the entries after a failed one would let a caller without a key cause 256 lookups and signature checks in one request. Submitting them singly would execute a part of a refused call.

**Cost.** One new field, which a replica of 0.2.0 refuses. A refused call makes one more request for each entry in each poll, and still returns only at its timeout.

**Tests.** In `AdminSequenceTest`: `returnsTheReceiptsOfARotationThatALaterEntryOfTheOldKeyFollows` and `returnsTheEarlierReceiptOfARefusedCallAndSubmitsNoneOfItsEntries`.
