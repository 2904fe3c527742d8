# A pending UETR was paid twice after an upgrade

**Found by** an independent test of the payment commands. Version 0.2.0 left a UETR pending in a journal. After the upgrade another gateway paid it, and then the first journal did too.
A key whose reservation a recovery had displaced was also sent without one.

**Cause.** `PaymentRun` took a key in the journal as proof that its UETR had been searched and reserved.

**Fix.** Every transfer with a UETR that a run could send is searched and reserved in that run. A refused one is cancelled, because an earlier process may have sent it. One with a saved receipt is only followed, so a recovery during the run cannot send it again.
Refusals are now kept for each row: a new row's `AM05` must not cancel the pending row that has the same UETR.

**Rejected.** Skipping the check if the journal has a final reservation: the ledger can have dropped it. Reporting the cancel as `DS02`: that invites a payment under a new UETR, so a cancelled UETR is searched too.

**Cost.** Repeating an unfinished UETR takes a search, one more entry and finality, or `--wait saved`.

**Tests.** In `PaymentFileTest`: `rejectsAPendingUetrThatAnotherGatewayHasPaid`, `rejectsAPendingUetrThatAnotherGatewayHasReserved` and `sendsAPendingUetrOnlyAfterItsReservationIsFinal`.
