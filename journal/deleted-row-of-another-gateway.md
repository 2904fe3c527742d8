# Deleting an unused gateway's row ended the other gateways' relays

**Found by** an independent test of [the check of other gateways](lost-order-of-another-gateway.md), on real processes with PostgreSQL. One deletion ended 10 of 16 relays with an `InvalidDataException`.

**Cause.** A session lists the gateways in one transaction, and required each row in the next.

**Fix.** `OtherGatewayCheck` reports the missing row as an `SQLException`. The session ends without sending, and the next one lists the gateways again.

**Cost.** A relay whose poll overlaps the deletion logs a warning, pauses for 1 s and claims again.

**Test.** `OrderRelayTest.reportsADeletedRowOfAnotherGatewayAsRetryable`.
