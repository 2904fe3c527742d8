# A paid id was cancelled through an unsent reservation

**Found by** an independent test of the payment commands. A host crashed before it sent a reservation, and a standby paid the id without a reference. A cancel on the first host, begun without a quorum, ended as a final `CANCELLED`.

**Cause.** The cancel looked under the derived reference once, on an incomplete journal. While it was pending, it watched only the reserved reference.

**Fix.** `KeyResolver.listKeyPayments` covers the derived reference and all reserved ones, whenever the cancel needs a number. The derivation is now in the client library.

**Cost.** The lookups of [the same check for transfers](reserved-key-paid-twice-after-an-outage.md).

**Tests.** `ReservedPaymentTest.cancelsNoPaidKeyThroughAnUnsentReservation`.
