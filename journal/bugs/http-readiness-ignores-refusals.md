# The HTTP gateway was ready when refused, and unready beside a hung replica

**Found by** independent tests of the HTTP gateway and of public bug reports. With a revoked or read-only key, `/readyz` stayed at 200 and payments were `PENDING`. While the bank's own replica hung, each probe took 5 s.

**Cause.** The probe made a call that needs no token, and asked the other replicas only after the first had timed out. The library keeps sending with a revoked key, so no submission failed. A bulk request ignored the failures of its rows.

**Fix.** `AccessMonitor` asks all replicas at once for the bank's gateways, when a probe or a payment without a receipt needs the answer. A probe ends when half have granted access; after 400 ms, a late replica's previous answer counts. The gateway is refused if more replicas say so than may be faulty, and they outnumber the grants. A stale replica counts for neither side. A refusal ends a single payment's wait with `REFUSED`.

**Tests.** `AccessMonitorTest`, and `HttpGatewayLimitTest.isUnreadyAndReportsRefusedWhileItIsReadOnlyOrRevoked`.

**Cost.** At most one listing of the bank's gateways a second at each replica, for each instance. An instance that is read-only on purpose needs `/livez` as its probe. A role or a suspension shows only after the next checkpoint.
