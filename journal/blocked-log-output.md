# A blocked log reader stopped a replica's votes

**Found by** an independent test of operations, which stopped the reader of a node's standard error.

**Cause.** The core thread wrote its log lines to the pipe itself.

**Fix.** `node start` puts a queue of 8,192 writes and a thread in front of `System.err`. Logback's asynchronous appender was not used: it leaves out
libraries' own logs and uncaught exceptions, and drops lines silently.

**Cost.** Lines beyond the queue are dropped, and counted in a warning. A killed process loses the queued lines. A shutdown waits up to 2 s for them. The JVM's own native messages bypass the queue.

**Tests.** `BlockedLogTest` and `QueuedStandardErrorTest`.
