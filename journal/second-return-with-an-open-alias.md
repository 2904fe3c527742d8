# An unpaid second return was reported as paid while the alias was open

**Found by** an independent test of the payment commands. A pending return of version 0.2.0 was paid with `--wait saved`. An equal one with another `MsgId` then got `ACSC` with its receipt.

**Cause.** `Payment.selectKey` reads only final reservations, and the first return's alias was still open in the journal.

**Fix.** `PaymentRun` waits for another transaction's open alias before it selects the key. After a timeout the row is `PDNG`.

**Cost.** Such a row waits for finality, also with `--wait saved`.

**Tests.** `PaymentFileTest.reportsNoSecondReturnAsPaidWhileTheAliasIsNotFinal`.
