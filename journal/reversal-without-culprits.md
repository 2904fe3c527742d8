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
- That left a program stopped that did not catch the exception, as the test on real processes still showed. So a feed keeps the receipts of its newest 16,384 events that are not final, and presents them to its replica one by one.
  It delivers the resulting reversals in an ordinary batch, and goes back to the final height with `mayRepeat`. It tries that as soon as every replica has refused; reversals without culprits wait for the replica's 30 s.

**Rejected.** With a new field in the batch, programs that ignore it would credit a resubmitted transfer twice. A cursor with every receipt that is not final would grow without bound in a fork.

**Cost and limits.** Without culprits, both wait at least 30 s. A feed that was opened after it delivered the events, or has more of them, still throws: only the program has them then, and continuing would credit a resubmitted transfer twice.
`FeedRelay` books only final events, and is not affected. A final feed has no reversals of a lost block, because no replica has its entries.

**Tests.** `UnprovenReversalTest`, and `EventFeedTest` for false claims. The simulator now checks orders and books in these runs, and `LostBranchRunTest` the whole feed.
In such an epoch the testbed requires the final feed's reversals for every block that a replica has listed (`FeedCheckTest`).
