# An order that was dated after its block paid again

**Found by** an independent test of the payment index, on real processes. A gateway's clock was 20 minutes fast, and the retention was an hour. A repeat with the same creation time paid again.
The manual already admitted the same for eleven slow replica clocks. A review added a copy to an earlier-dated branch, and a fall of block time.

**Cause.** The expiry time followed from block times, and nothing compared an order's creation time with its block's.

**Fix.** Version 5 skips a group that is dated after its block, marks each winner, and lowers times only after a large fall, which needs the voters' own clocks. [The design](../order-creation-times.md) has the options, the cost and what remains.

**Tests.** `OrderExpiryPropertyTest`; the ledger's `HorizonTest`, from `executesNoOrderThatIsDatedOverTheLeastMarginAfterItsBlock` on; `BlockTimeTest.votesForNoLargeFallThatOnlyTheClocksOfOthersPermit`; the client's `RetentionTest.signsTheMinuteOfEachCreationTime`.

**Wrong guess.** Holding orders in the client seemed the cheapest fix. The ledger rule that the other cases needed made it unnecessary.
