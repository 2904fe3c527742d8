# A connected old machine disabled the relay of an epoch change

**Found by** an independent test of the core.

**How it showed.** One of four machines had lost its replica key, kept running, and was replaced by a fresh seat. One other seat had no link to the new machine. Writes stopped until the old machine was shut down.

**Cause.** A replica asked for relayed reports and certificates only while some seat was unreachable. A seat counts as reachable if any of its machines is, also one that signs nothing.

**Fix.** A replica asks for a seat's messages unless it reaches all of that seat's machines.

**Failed attempt.** Asking for every missing report, whatever the links, worked too. But it added relay messages to every long epoch change, and ended the frozen epochs that three fault tests hold by dropping reports.

**Cost.** An epoch change that lasts over 7Δ also relays while a replaced machine is down.

**Test.** `BrokenLinkEpochChangeTest.closesTheEpochWhileOnlyTheReplacedMachineOfAFreshSeatIsReachable`.
