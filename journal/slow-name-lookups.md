# Slow lookups of other banks' names

**Found by** an independent test of the client library. While the names of two other banks failed after 10 s, `transfer get` and `account list` timed out at the gateway's own replica.

**Cause.** One pool of two threads ran the blocking lookups, and also handled every query's response.

**Fix.** Lookups have a pool of their own, which grows on demand. It costs one thread for each lookup in progress.

**Test.** `NameResolutionTest`. A test cannot slow the JVM's resolver, so it blocks the workers and expects a connection.
