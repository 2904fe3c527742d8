# A resumed order without a reference left the journal unreported

**Found by** an independent test of the client library's fixes.

**How it showed.** A journal had a pending order without a reference, and a standby paid another such order. After a restart, the first order was neither paid nor listed, and nothing was logged.

**Cause.** `SubmissionRegistry.decideUnnumbered` kept an ambiguous key only if it was held. It removed a resumed one, and failed futures that no caller had.

**Fix.** A resumed ambiguous key without a cancel request is held until it is repeated or cancelled. Every refusal of a resumed submission is logged.

**Cost.** The key's futures fail only after that repeat or cancel. Until then it refuses other values, also the derived reference.

**Not covered.** A resumed key that is refused for its reference or a reservation still leaves the journal, with the warning. The expected failures are in `RefusedResumedKeyTest`: `retainsAKeyWhoseReferenceIsPaidWithAnotherAmount` and `retainsAKeyWhoseReferenceIsReservedForAnotherKey`.

**Test.** `NilReferenceTest.keepsAResumedAmbiguousKeyOpenUntilItIsRepeated`.
