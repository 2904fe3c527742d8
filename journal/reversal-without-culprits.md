# A reversal that nobody can prove

**Found by** simulator runs with fresh seats and a waiver, and by an independent test of recorded requests on real processes.

**How it showed.** A displaced submission stayed `UNKNOWN` for ever. A feed of saved events that had booked it was refused for good.

**Cause.** The library gave up a saved receipt or event only for a proof against `f + 1` seats, and a replica can list reversals only from the displaced blocks.

**No proof need exist.** Five honest seats of seven save a transfer and are destroyed. Three fresh seats and a waiver close the epoch without it.
No key has broken a rule, so any proof would name an honest replica. Keeping more certificates with a receipt does not change that.

**Fix.** The epoch record proves the displacement without culprits.

- A gateway accepts that once `f + 1` seats have each found too few culprits for 30 s, so faulty ones cannot withhold a proof that exists. It reports the reversal and submits the same number again.
- A replica that has lacked a cursor's blocks or culprits for 30 s says so, and `readBatch` throws `LostBranchException` with a height and a cursor. Only a trusted replica can cause that.
  The height is the cursor's final one, which other banks' replicas can no longer raise.

**Rejected.** With a new field in the batch, programs that ignore it would credit a resubmitted transfer twice. A cursor with every receipt that is not final would grow without bound in a fork.

**Cost and limits.** Both wait at least 30 s. A program must handle the exception, because only it still has those events.

**Tests.** `UnprovenReversalTest`, and `EventFeedTest` for false claims. The simulator now checks orders and books in these runs, and `LostBranchRunTest` the whole feed.
