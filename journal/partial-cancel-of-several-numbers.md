# `transfer cancel 0 1` said that nothing was cancelled, and cancelled 1

**Found by** an independent test of the connectors. Order 0 had lost its number to a standby, and order 1 was pending. The command also exited with 1, although no transfer had executed.

**Cause.** It cancelled from the highest number down, which guards only against a number that was never assigned.

**Fix.** It calls `GatewayClient.checkCancel` for every number first. A number that its order has lost, or that two orders had, throws `AmbiguousTransferException`, for which the commands exit with 3.

**Cost.** None.

**Test.** `JournalCommandsTest.cancelsNothingIfOneSequenceIsSuperseded`.
