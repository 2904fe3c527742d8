# A UETR was paid again through another gateway

**Found by** reading, and then shown in a test: the same message was paid by two gateways of one bank. A replaced key or an expired retention has the same effect.

**Cause.** The check for `AM05` used only one gateway's journal.

**Fix.** `UetrSearch` reads the bank's final debits since the message's `CreDtTm`, before a UETR that the journal lacks is sent. No submission of that message can be earlier.

**Still open:** a payment by another gateway that is not final yet, and a message that is created again with a later `CreDtTm`.

| Option | Why it was not built |
|---|---|
| Always search 24 hours, or keep an index from the feed | At the peak a bank has about 330 million events a day. A command that runs now and then would read them before it pays. |
| Search saved blocks too | A recovery can revert them, so `RJCT` could be wrong, and two commands can still search at the same moment. |
| Let the ledger refuse a repeated reference | It alone is complete. It needs every reference in the replicated state: 83 GB a day at the peak, at 16 bytes each. |

**Cost.** A message with new UETRs waits for a scan of all blocks since its creation, and needs a valid `CreDtTm`.

**Tests.** `PaymentFileTest.rejectsAUetrThatAnotherGatewayOfTheBankHasPaid`, and the expected failure `paysAUetrOnceWhileItsPaymentByAnotherGatewayIsNotFinal`.
