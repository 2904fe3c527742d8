# A later rejection hid a paid reference

**Found by** an independent test of the payment commands. Version 0.2.0 paid one id, and a second with the same reference was rejected. After the upgrade, a third id with that reference was paid.

**Cause.** `ReferenceCheck` read only the newest transfer with the reference.

**Fix.** It reads every open and every retained one.

**Cost.** One receipt lookup for each earlier attempt with the reference.

**Tests.** `PaymentFileTest.refusesAPaidReferenceWhoseNewestTransferIsRejected`.
