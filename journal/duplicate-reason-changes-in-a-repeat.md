# A duplicate got AM05, and DS02 in the next run

**Found by** an independent test of payment files, on real processes. It was a regression of eeb8741f.

**How it showed.** An interrupted message had reserved a UETR. A file with that transaction after another one with the same UETR reported `AM05` for it, and `DS02` when repeated. Nothing was paid.

**Cause.** The first run cancelled the duplicate's key. The next took the cancel of a key with a reservation for an operator's.

**Fix.** A cancelled row that follows another row with its UETR gets `AM05`.

**Cost.** That also holds if an operator cancelled it. Alone in a message, the transaction still gets `DS02`.

**Test.** `PaymentFileTest.repeatsTheReasonOfADuplicateThatHasReservedItsUetr`.
