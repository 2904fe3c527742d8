# An admin command succeeded for a gateway that the replay had revoked

**Found by** a code review. In a test, `gateway limit` ran through a recovery whose replay revoked the gateway, while a proxy made the bank's own replica answer as it does during its replay. The command printed `APPLIED` and exited with 0. `gateway add` has the same check.
Seven separate processes did not show it: the four seats that remain make nothing final while one of them lags. A larger committee, which can, was not tried.

**Cause.** The check after the replay used `findGateway`, which returns the first replica's claim also if that is stale, and drops the mark.

**Fix.** `QueryClient.isGatewayRevoked` uses only a response that is of the newest epoch and not stale. The command asks until its `--timeout`, and then exits with 3.

**Wrong guess.** The first test had no revocation: a replay skips a displaced limit whose sequence number the winner has used.

**Cost.** The command waits for a current replica after a recovery.

**Test.** `CommandsAcrossForkTest.reportsARevocationByTheReplayThatTheOwnReplicaHasNotExecuted`.
