# No order was paid after a skip over 65,536 unused numbers

**Found by** an independent test of the order relay on real processes with PostgreSQL.

**How it showed.** The database lost 70,000 orders that had queued up during an outage of the log. After `skipSequences`, new orders stayed `OPEN` for good, also after `requestCancel`, without an error.

**Cause.** The exception's number covers every order that a relay has seen, so it can be any distance above the log's highest number. The ledger refuses a number 65,536 above the first unused one, and `GapFiller` cancelled only numbers below a used one.

**Fix.** For a relay that sends, `GapFiller` also cancels the unused numbers below `skipped_sequence`. The relay registers open orders in ascending order, so those below a refused one keep their numbers.
For that reason `GapFiller` now ignores a refusal of a number that the client does not hold: a faulty replica could name a high one, and have open orders beyond the relay's window cancelled.

**Rejected.** Cancelling them in the fence: it has 10 s, and the open orders among them would end as `SUPERSEDED`.

**Cost.** One cancel in the log for each skipped number, and the first new order waits for them. That also holds for a skip to a number far above the exception's.

**Tests.** In `OrderRelayTest`: `paysAnOrderAfterASkipBeyondTheGapBound` and `cancelsNoSkippedSequenceAfterARefusalOfAnUnsentOne`.
