# An order with another amount read as already paid

**Found by** the project's own records, and by independent tests of the payment index and the HTTP gateway.

**How it showed.** A reference was paid with 100. An order of 999 with that reference got a conflict, and its repeat after the retention a plain `DUPLICATE_REPAYMENT`. A lookup of that key never named the payment, and a payment file or a second partial return got only `AM05`.

**Cause.** A bare `DUPLICATE_REPAYMENT` meant three things: the same values, other values, and no comparison. Only a submission looked the payment up.

**Fix.** `SubmissionResult.getComparison` tells them apart, and HTTP, the commands, the results file and the pacs.002 print it. Lookups and repeated files fetch the payment of the reference. An order table has no field for it, so an uncompared duplicate ends as `TOO_OLD`, which also says "may be paid, look in a statement".

The bulk route used to send each duplicate again to get it compared. It now uses the same lookup, and sends nothing.

**Rejected.** New values of `reason`. Programs are told never to pay again after `DUPLICATE_REPAYMENT`, and would take an unknown reason for an ordinary rejection.

**Test.** `HttpGatewayTest.paysAReferenceOnce`, `ReturnTest.reportsASecondReturnAsADuplicateThroughEachGateway`, `RetentionTest.warnsOfADuplicateWhosePayingReceiptIsUnavailable` and `OrderRelayTest.storesADuplicateWhosePaymentIsForgottenAsTooOld`.

**Cost.** One more lookup for a duplicate, and one more column in the results file.

**Left as it is.** A cancelled key is `CANCELLED` for any values, which is true: a cancel has none, and the key never pays. The library's `cancel(key, createdAt)` returns the open submission of that key, as its Javadoc says, so it shares that submission's conflict. The exception has the key's receipt.
