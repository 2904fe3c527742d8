# The gateway's service retried a wrong PIN until the token was locked

**Found by** an independent test of public bug reports, with SoftHSM and a retry counter.

**Cause.** `gateway serve` exited with 1 for a wrong PIN, key, genesis or TLS file, and its unit restarts after every code but 2. Only the node mapped these errors to 2.

**Fix.** Both start through `ServiceStart`. An outage that keeps an anchor's records away still exits with 3, and is retried.

**Tests.** `HttpGatewayTest.refusesToStart` and `exitsWithAUsageErrorForAnInvalidKeyOrGenesis`.

**A fix that went too far.** At first a key that the replicas refuse gave 2 as well. An independent test started a gateway with a clock that was two hours late: the replicas refused its access token, and the service stayed down after the clock was corrected. Such a refusal locks no token, so it gives 1 again.
