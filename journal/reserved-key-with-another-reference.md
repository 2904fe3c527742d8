# A paid id was cancelled through its earlier reservation

**Found by** an independent test of the payment commands. An id got only a reservation, and was then paid without the `reference` column. A standby's `transfer cancel --idempotency-key` gave a final `CANCELLED`, and later journals reported `RJCT`.

**Cause.** The cancel looked for a payment only under the reserved reference, and nothing kept the id to that reference.

**Fix.** The commands refuse another reference, or none, for an id that has only a reservation. The cancel also looks under the derived reference, with which another journal can have paid before it knew the reservation.

**Rejected.** The second lookup alone: a cancel that stays pending watches one reference, and could follow a payment under the other.

**Cost.** One journal lookup for each CSV row. To change a reserved reference, cancel the id and use a new one.

**Tests.** In `PaymentFileTest`: `refusesAnotherReferenceForAReservedKey` and `reportsThePaymentWithTheDerivedReferenceWhenAReservedKeyIsCancelled`.
