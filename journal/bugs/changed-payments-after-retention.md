# After the retention, the changed payments reversed a paid order

**Found by** the project's own records, and reproduced by an independent test of the payment index.

**How it showed.** A displaced order was paid by a repeat after the recovery. Once the ledger had forgotten that payment, `transfer reversals` listed the order as `NOT_EXECUTED`, with a reversing booking.

**Cause.** Replicas find results in the replay and within the retention, but not between them. The list took "no result" for "not executed".

**Fix.** If the horizon has expired the displaced block's time, an entry without a result is `UNCERTAIN`, and has no booking. So is one whose result executed after that expiry, because that can be another order. The command takes the horizon from a verified final header, and its list is incomplete without one.

The reverse also happened: a later order with the same id and values counted as the replay, so the list omitted the reverted one. A feed's reversal now has no receipt in that case.

**Rejected.** Searching the gap reads up to a whole retention of log for each list. A statement does that on request.

**Test.** `ChangedPaymentsTest.booksNoReversalIfTheLedgerMayHaveForgottenALaterResult` and `takesNoResultOfALaterUseOfTheIdForThatOfTheOrder`, and `SurvivingResultsTest.takesNoLaterOrderWithTheSameIdForTheDisplacedOne`.

**Cost.** A list that is made that late also lacks the booking of an order that was never paid again.

**A wrong guess.** An incomplete list replaces an earlier complete one, which looked like a bug. But the earlier one can be outdated, or be one replica's lie, and `CommandsAcrossForkTest` requires that it goes.

**The same mistake in a watch.** `watchReceipt` reported such a later order as the replay of its receipt. `ReversalResolver` now counts that answer as "no result", so the watch ends as too old, also against replicas of 0.4.0. The test is in `ReusedIdReversalTest`.
