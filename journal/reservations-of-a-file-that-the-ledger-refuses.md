# A file that the ledger refuses keeps its other reservations

**Found by** a review of [the reservations' holders](reservation-holders.md), and shown with the commands on in-process nodes.

**How it showed.** A file had two references, and the ledger had a holder of one that the journal did not know. The file was refused, and its other reference was then refused for a new id.

**Cause.** Each reservation is an entry of its own, and only its id's final failure frees it.

**Not fixed.** Cancelling the other ids would make the corrected file report them as cancelled. A release that keeps the id needs a new ledger operation.
Repeating those ids pays them, and `transfer cancel --idempotency-key` frees their references.

**Test.** The expected failure `PaymentFileTest.keepsNoReservationOfAFileThatTheLedgerRefuses`.
