# A key with only a reservation could not be cancelled

**Found by** an independent test of the payment commands, after a command that ended between reservation and transfer. `transfer cancel --idempotency-key` did not know the key, so its reference stayed blocked.
`transfer cancel SEQUENCE` printed the reservation's `APPLIED`.

**Cause.** The journal indexed a reservation only by its reference, and the command reported any entry's outcome as that of a transfer.

**Fix.** The journal also indexes applied reservations by key hash. The cancel is a submission under the key, with a placeholder transfer that has the reserved reference and is never sent. Another journal's payment is reported instead, if there is one. The number of a reservation gives exit code 3 and no outcome.

**Rejected.** A bare cancel with the key's hash. It bypasses `KeyResolver`, so it could follow another host's payment, and every later journal would report a paid key as cancelled.

**Cost.** 96 more bytes of journal for each applied reservation.

**Tests.** In `PaymentFileTest`: `cancelsAKeyThatHasOnlyAReservation`, `reportsThePaymentOfAnotherJournalWhenItsReservedKeyIsCancelled` and `reportsNoOutcomeForTheSequenceNumberOfAReservation`.
