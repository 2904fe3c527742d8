# The idle share was that of the host

**Found by** a review of the [feeds' catch-up](../feed-catch-up.md), by reading.

**How it showed.** `IdleProcessors` divided the idle ticks of `/proc/stat` by all ticks. With the counters of a full container of 8 processors on an idle host of 64, that gives 88%, so feeds would not wait for a backlog. An almost idle container on a busy host got 16%, and its feeds would wait for nothing. No real container was run.

**Fix.** The idle time is the smaller of the host's, and of what the process has left of `availableProcessors`. The sweep of lookups no longer uses it.

**Tests.** `IdleProcessorsTest.reportsNoIdleTimeInAFullContainerOnAnIdleHost` and `reportsTheIdleTimeOfAContainerOnALargeAndBusyHost`.

**Cost.** Other processes in the same container count only through the host's idle time.
