# After block time fell, the ledger skipped every group

**Found by** the simulator, with seed 5466 of that commit, before version 5 was released. Six of seven clocks were hours ahead, and the horizon moved. A committee change then let block time fall, and no transfer executed: `WRITES_RESUME` failed.

**Cause.** Two rules of version 5 met. The ledger keeps an expiry time that is up to an hour ahead, and a block skips a group whose expiry time is over a minute ahead. So the ledger skipped even the horizon of its own header.
An order that is created before that expiry time is `TOO_OLD` anyway. But a program that signs its own groups can send one, and version 4 executed it.

**Fix.** A group can sign up to the ledger's expiry time if the block keeps that time, and if the last mark is at most a minute before it. The mark that covers the block is no earlier than the last one, so the group's orders expire before they are forgotten.
The other option was to let the simulator wait for the hour, which would have weakened its invariant.

**Tests.** `HorizonTest.executesAGroupThatSignsTheLedgersExpiryTimeAfterBlockTimeFalls` and `skipsAGroupThatSignsAnExpiryTimeWhichItsBlockLowers`.

**Cost.** None.
