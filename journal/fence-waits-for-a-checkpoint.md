# A fence times out without a recent checkpoint

**Found by** an independent test of the order relay.

**How it showed.** With a checkpoint interval of 60 s, `getNextSequence()` was 0 before the chain's first checkpoint, and with 80,000 orders since the last one. A run after the next checkpoint succeeded.

**Cause.** The fence needs a checkpoint of the current epoch, and sends a cancel for each number that was used since.

**Fix.** None was tried. An answer without a checkpoint could count as one without used numbers, and the fence could keep asking for newer proofs.

**Test.** `SenderFenceTest.finishesBeforeTheFirstCheckpoint`, an expected failure.
