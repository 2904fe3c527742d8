# A lost order's cancel ended a new order with a deadline

**Found by** an independent test of [the detection of lost commits](undetected-lost-commit.md).

**How it showed.** The database lost a cancelled order. A new order with a deadline a day away took its number, and ended at once as `CANCELLED`.
After any recovery, a new order without a deadline did too.

**Cause.** A cancel named no order, so a relay looked for an explanation: a request, a deadline or an earlier recovery.

**Fix.** A relay's cancel carries the hash of its order's key, and any other counts as a lost order's. The hosts' clocks need not agree, and the tables are unchanged.
A cancel of version 0.2.0 has no hash. It counts only if the order has a cancel request or is late, and so would be cancelled anyway.

**Failed attempts.** Allowing 5 minutes for another host's clock covered every instant payment. Allowing 2 s stopped hosts whose clocks differed more, and left the case of a recovery.

**Cost.** Every bank can read the hash. A relay stops if version 0.2.0 has cancelled a displaced rejection whose order is still open at the upgrade.

**Tests.** In `OrderRelayTest`, the four of a lost cancel, `acceptsTheCancelOfAHostWhoseClockIsAhead` and `continuesTheOpenOrdersOfVersionTwo`.
