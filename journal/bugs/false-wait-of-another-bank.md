# One gateway kept another bank's gateways from their replica

**Found by** an independent test of [the backlog's order](../backlog-order.md), before the release, on four real replicas.

**How it showed.** Bank 0's replica restarted, and a gateway of bank 3 sent it cancels with a false `wait_millis`. A client of bank 0 returned after 60 s in one run, and not within 60 s in another. Without the false value it took 4 s, and it probes every 5 to 15 s.

**Cause.** A replica without submissions of its own bank reported the other banks' median as `caller_wait_millis`. A client returns only to a replica with a short wait. The same claim could make idle replicas look no better than a lying one.

**Fix.** The report has only the waits of the replica's own bank. The turns still use the others' median. The same client then returned after 15 and 11 s.

**Test.** `SubmitStreamTest.reportsNoWaitThatAGatewayOfAnotherBankClaims`.

**Cost.** A replica that serves only other banks no longer reports their backlog. Not measured under load.
