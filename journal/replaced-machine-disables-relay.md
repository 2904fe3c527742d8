# A connected old machine disabled the relay of an epoch change

**Found by** an independent test of the core.

**How it showed.** One of four machines had lost its replica key, kept running, and was replaced by a fresh seat. One other seat had no link to the new machine. Writes stopped until the old machine was shut down.

**Cause.** A replica asked for relayed reports and certificates only while some seat was unreachable. A seat counts as reachable if any of its machines is, also one that signs nothing.

**Fix.** After 7Δ a replica asks for every notice and report that it lacks, and for the certificates, whatever it reaches.

**Cost.** An epoch change that lasts over 7Δ has one request and one response for each replica and gossip interval, also with intact links.

**Test.** `BrokenLinkEpochChangeTest.closesTheEpochWhileOnlyTheReplacedMachineOfAFreshSeatIsReachable`.
