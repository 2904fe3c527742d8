# A transaction is rejected as a duplicate, and paid later

**Found by** an independent test of payment files, on real processes. A file has two transactions with one UETR. The first one's reservation does not apply, because the gateway is read-only or the replicas crash. They get `PDNG` and `RJCT AM05`. A message with only the second then gets `ACSC`, although `RJCT` is final. The UETR is paid once.

**Cause.** `PaymentRun.reserveUetrs` sets `DUPLICATE_UETR` from the file alone, before the reservation has a result.

**Proposed fix**, not attempted. After `reserveReferences`, make such a row `UNCHECKED_UETR`, unless the final log has another holder or an executed transfer for its UETR, or the first row's reservation was finally refused as reserved.

**Test.** `PaymentFileTest.paysNoTransactionThatWasRejectedBeforeItsUetrWasReserved`, an expected failure. It uses the read-only gateway.
