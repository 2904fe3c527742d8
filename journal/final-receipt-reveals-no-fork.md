# A conflicting final receipt was ignored

**Found by.** An independent test of the core. With four of seven faulty, a replica accepted a final receipt for a height at which it had committed another block, and kept saving transfers.

**Cause.** Only block votes reached `ForkDetector`. The finalizer and the checkpointer dropped a `CONFIRM` certificate of another block.

**Fix.** Such a certificate of the current epoch is a conflict, from a receipt or from gossip, at once or when the chain reaches its height. It is stored and gossiped as the cause of the freeze.

**Options and wrong guesses.** Keeping only the first conflict would have lost a later commit certificate, which alone yields proofs. So that one replaces it.

**Cost.** One lookup for each gossiped `CONFIRM` certificate.

**Test.** `PresentedCertificateTest.freezesOnAConflictingConfirmation`.
