# A lost order's cancel ended a new order with a deadline

**Found by** an independent test of [the detection of lost commits](undetected-lost-commit.md).

**How it showed.** The database lost a cancelled order. A new order with a deadline a day away took its number, and ended at once as `CANCELLED`.

**Cause.** Any deadline counted as the explanation of a cancel.

**Fix.** Only a deadline that has passed does, within 2 s for another host's clock. The first fix allowed 5 minutes, which a second test showed to cover every instant payment.

**Cost.** A host whose clock is further ahead can cancel an order early, and the other hosts then stop with `JournalBehindException`.

**Still open.** Any earlier recovery explains a cancel too, because a host cancels a displaced rejection, and the table does not record the epoch in which an order was added. That needs a new column, which was not tried.

**Test.** `OrderRelayTest.stopsIfAnOrderWithAFutureDeadlineGetsTheNumberOfALostCancel`, and the expected failure after it.
