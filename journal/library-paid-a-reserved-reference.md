# The library paid a reference that was reserved for another key

**Found by** an independent test of the payment commands. A command reserved a reference and crashed. The library paid another key with it. Other journals gave that payment to the reserved id, and refused the key that had paid.

**Cause.** `KeyResolver` attributed payments by reservation, but only the commands refused to send against one.

**Fix.** `KeyResolver.findReservationConflict` refuses the key before it gets a number, also if the reservation is unfinished in the same journal. A cancel is still sent. The futures fail, and `submit` does not throw, so a file is not stopped between two rows.

**Cost.** The library cannot pay a reference that a command has reserved for another id, until that id has failed.

**Tests.** In `ReservedPaymentTest`: `sendsNoKeyWhoseReferenceIsReservedForAnother` and `sendsNoKeyWhoseReferenceHasAnOpenReservationForAnother`.
