# A standby paid a cancelled return

**Found by** an independent test of the payment commands. Version 0.2.0 left a return without `RtrId` pending. It was cancelled finally, and a standby then paid the unchanged file.

**Cause.** The cancel names the former key. `Payment.selectKey` looked for that key and its reservation, and not for its abort.

**Fix.** An abort selects the former key, unless the new key holds the reservation. A new UETR whose key was selected from an incomplete journal stays `PDNG` in that run.

**Cost.** One journal lookup for each such return.

**Tests.** `PaymentFileTest.paysNoReturnWhoseFormerKeyAnotherJournalHasCancelled`.
