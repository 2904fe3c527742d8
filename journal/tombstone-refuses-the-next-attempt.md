# A tombstone refused an order's next attempt

**Found by** an independent test of [the tombstones](tombstone-for-a-paid-uetr.md), on real processes. It was a regression of the tombstones.

**How it showed.** Once a tombstone's cancel had left the retention and its reservation had not, the library refused the order's next attempt, and the repeat of one that another journal had paid. It also refused the next attempt while a killed command's tombstone reservation was open. Nothing was paid twice.

**Cause.** A holder without a retained abort, and every open reservation, counted as a key that can still pay.

**Fix.** `ClientJournal.isReservedForOtherKey` and `KeyResolver.findReservationConflict` recognize the hash of `tombstone:REFERENCE`. That key reserves only after its final cancel.

**Rejected, by reasoning.** The same rule in `createReservation`. Hosts with and without the cancel would compute different attempts, so both reservations could be applied.

**Cost.** One more hash for each such check. An application must not reserve a reference for that key. After the cancel has expired, the ledger still refuses a new reservation of the reference, as for any failed key that has left the retention.

**Tests.** In `TombstoneRetentionTest`: `paysARetryAfterOnlyTheCancelHasExpired` and `paysAnOrderWhileItsTombstoneReservationIsOpen`.
