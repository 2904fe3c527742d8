# One slow seat stopped writes for a minute

**Found by** an independent test of the [fix for slow links](catch-up-on-slow-link.md), before its release. A replica had reached only one seat, at 30 kB/s. When its other links returned and the quorum needed it, nothing was committed for 68 s.

**Cause.** One late answer raises the timeout of all requests, up to 134 s. Outside a recovery, no other peer was asked for an outstanding request's data.

**Fix.** While the timeout is raised, a slow request for blocks or headers also goes to a second peer, if that one could have answered twice.

**Failed attempts.** The test first passed without the fix, because a long backlog gave the fast seats enough requests to lower the timeout.
Then it failed with the first fix: a request was slow only beyond its holder's usual latency, which was 40 s. The base timeout now bounds that threshold.

**Cost.** A slow link can carry an answer twice. If the second peer is slow too, the request still waits for one of them or for the timeout.

**Test.** `SlowLinkSyncTest.asksOtherSeatsAlthoughOneSlowSeatHasRaisedTheTimeout`.
