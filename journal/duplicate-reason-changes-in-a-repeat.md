# A duplicate got AM05, and DS02 in the next run

**Found by** an independent test of payment files, on real processes. It was a regression of eeb8741f.

**How it showed.** An interrupted message had reserved a UETR. A file with that transaction after another one with the same UETR reported `AM05` for it, and `DS02` when repeated. Nothing was paid.

**Cause.** The first run cancelled the duplicate's key. The next took the cancel of a key with a reservation for an operator's.

**Fix.** A cancelled row that follows another row with its UETR gets `AM05`.

**Cost.** That also holds if an operator cancelled it.

**Still open.** Alone in a message, the transaction gets `DS02`, because a cancel has no reason in the log. `repeatsTheReasonOfACancelledDuplicateInAnotherMessage` is an expected failure. The independent test also saw `DS02` after a kill during the cancel and a repeat on a standby.

**Test.** `PaymentFileTest.repeatsTheReasonOfADuplicateThatHasReservedItsUetr`.
