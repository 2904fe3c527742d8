# A second import reported another order's payment for an adopted row

**Found by** an independent test with the real releases 0.3.0 and 0.4.0.

**Symptom.** Release 0.4.0 converted an order table, and `adoptOrders` moved an open row to another gateway, which paid it. The second import that the changelog asks for listed that row as `SHARED_PAYMENT` and `ALREADY_USED`, and exited with 1. The manual's advice for a shared payment is to pay one order again.

**Cause.** Such a table lacks `old_gateway_id`, so the import combined the row's old sequence number with the adopter's id. That names the entry of another order, which counts as the row's own if the two transfers are equal, as with a standing order without a reference.

**Fix.** An adoption changes `order_number`. If that differs from `old_sequence` and the old gateway is not stored, the row has no number. The ledger's entry for its key then gives the result of the first import. If the two are equal after an adoption, the number is above all that the adopter had assigned, so it names no entry.

**Test.** `OldOrderTableTest.readsNoSequenceNumberOfAnAdoptedRowWithoutItsOldGateway`.

**Cost.** None.
