# An order relay ignored cancels and deadlines beyond its window

**Found by** an independent test of cancels and deadlines.

**How it showed.** A suspended bank had 33,001 open orders. A cancelled one and a late one beyond the 32,768th stayed `OPEN` until the resumption.

**Cause.** `OrderSession` checked cancels and deadlines only within its window, which the refused transfers kept full.

**Fix.** The session also submits the cancels of cancelled and late orders beyond the window. Those leave unused numbers of open orders below a used one, so `GapFiller` stops at the last order that the session has read in ascending order.

**Failed attempt.** With only that change, a host with polls of 1 s never took over. Its comparison with the log needed two polls, and each survey restarted it. A survey now waits for the comparison.

**Cost.** Each poll for cancels also reads the counter. Orders beyond the window are read twice, and those with a deadline stay in memory.

**Remaining limit.** The ledger's gap bound holds back a cancel 65,536 or more numbers above the oldest open order.

**Tests.** In `OrderRelayTest`: `cancelsOrdersBeyondTheWindowDuringASuspension`, `cancelsNoSequenceBeyondTheWindowAfterARefusalOfALaterCancel` and `takesOverWithSlowPollsAfterACancelBeyondTheWindow`.
