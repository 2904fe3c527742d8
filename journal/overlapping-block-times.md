# Statements and searches when two epochs have the same times

**Found by** an independent test of the [fix for a future block time](statements-after-a-future-time.md). All clocks were 50 s ahead during a transfer, and a new epoch corrected the time.
Once that time had passed again, the statement around it was empty and an earlier one listed the transfer, both with exit code 0. `transfer find` missed it too.

**Cause.** The commands turned a range of times into one range of heights, although its blocks need not be consecutive.

**Fix.** `transfer find` also scans each other epoch's blocks of the range, and returns only transfers of the range. A statement's balances exist only between consecutive blocks,
so it is refused if a transfer of its accounts would be on the wrong side of either end. `--to-height` then selects the blocks, with `--after-height`.
Refusing every range that block time passed twice was rejected: one block that is 400 days ahead would stop statements for 400 days.

**Cost.** Requests for the headers at the ends of later epochs, and a binary search and a scan in each overlapping epoch.

**Tests.** `FallenBlockTimeTest`, `TimeOverlapTest` and `BlockTimesTest.takesTheLaterEpochIfBothPassATimeWithRegularGaps`.
