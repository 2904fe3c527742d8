# The upgrade paid orders that release 0.3.0 had finally refused

**Found by** an independent test of the upgrade, with the real release 0.3.0.

**Symptom.** A bank proved that the order of a revoked gateway could never execute, and paid it under a new key. The import listed the first order as `UNPAID`, and a relay paid it. In a second case a transaction was finally `RJCT` because its UETR had failed before. The bank paid it under a new UETR, and a repeat of the file after the upgrade paid it again.

**Cause.** The import took an order's journal entry for the only record of a refusal. These two refusals came from the log: a revocation, and a UETR's reservation.

**Fix.**

- An open attempt of a gateway that was revoked before the upgrade counts as failed. The registry has no height of a revocation, so the import reads the admin's entries since the upgrade. A gateway that was revoked in another way counts as revoked before, which cancels and lists its orders.
- Release 0.3.0 stored nothing about the transaction that it refused, so its key is unknown. The import instead cancels one marker key for each unpaid reference that only failed orders have. The message commands look that up, but only while the bank has the import's own marker, which is one more key in their first lookup.
- A key that has only a rejected reservation, or only one of a revoked gateway, is cancelled.

Keeping the reservations in the ledger would have needed a new rule, and would have missed the refusals of 0.1.0 and 0.2.0, which had none.

**Keys of a lost journal.** The old commands derived a missing reference from the gateway and the key, and the index has every old payment's reference. So `transfer submit` and payment files now find such a payment through the same gateway, unless it precedes the order's creation. The library's orders without a reference, and all rejections, leave nothing to find.

**Tests.** `ImportPlanTest`, and in `JournalImportTest` the cases of a failed UETR, a later revocation and a lost journal.

**Cost.** While a bank's import is retained, a file needs a second lookup for each new row. `transfer submit` makes one lookup before it sends an order without a reference that is older than 10 s. A UETR that failed before the upgrade cannot be retried in a message.
