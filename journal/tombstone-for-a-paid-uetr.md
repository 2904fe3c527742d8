# A tombstone held a UETR that another host had just paid

**Found by** an independent test of [the tombstones](duplicate-paid-through-another-gateway.md), on real processes. It was a regression of eeb8741f.

**How it showed.** An application paid the next attempt of a rejected order while a message with that UETR was being submitted. The command paid its other rows and wrote no report, also when repeated. The library refused the references of all its tombstones, and a standby refused the repeat of the paid order.

**Cause.** The tombstone's key was cancelled after its reservation. In between it was a holder that had not failed, so the journal gave it the payment, and the client refused its cancel.

**Fix.** The key is cancelled first, with a reference of its own, and reserves only once that is final. A refused cancel of the row no longer ends the run.

| Rejected, by reasoning | Why |
|---|---|
| Check for a payment again before the reservation | The race remains. |
| No tombstones, and `PDNG` | The row would stay pending in every run, also after 0.2.0 had reported `AM05`. |

**Cost.** One more finality. A row is `PDNG` if the payment overtakes its cancel. A compaction can [drop the cancel](tombstone-refuses-the-next-attempt.md) from the journal and retain the reservation.

**Test.** `PaymentFileTest.attributesNoConcurrentPaymentToATombstone`.
