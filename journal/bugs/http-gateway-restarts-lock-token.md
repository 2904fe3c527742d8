# The gateway's service retried a wrong PIN until the token was locked

**Found by** an independent test of public bug reports, with SoftHSM and a retry counter.

**Cause.** `gateway serve` exited with 1 for a wrong PIN, key, genesis or TLS file, and its unit restarts after every code but 2. Only the node mapped these errors to 2.

**Fix.** Both start through `ServiceStart`. An outage that keeps an anchor's records away still exits with 3, and is retried.

**Tests.** `HttpGatewayTest.refusesToStart` and `exitsWithAUsageErrorForAnInvalidKeyOrGenesis`. The first had required 1 for a key that the replicas refuse.

**Cost.** A gateway that starts before its key is registered, or whose clock makes its tokens invalid, needs a start by hand.
