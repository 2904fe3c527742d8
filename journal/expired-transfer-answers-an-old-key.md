# An expired transfer answers a key of the converted journal

**Found by** an independent test of the refusal of possibly expired transfers.

**How it showed.** After an upgrade with a higher retention, an unpaid key with a sequence conflict got the receipt of an equal, expired order. An open key with its own rejection got an exception that named an expired rejection.

**Cause.** `KeyResolver` exempts a conflicting key from the refusal, although the journal cannot tell another journal's payment of that order from an expired own one. By reading, the refusal for a rejection also precedes an open key's abort.

**Fix.** None was tried. The exemption stays, because without it a paid order was reported as a conflict, which invites a second payment. Refusing the conflicting key with the payment's number would serve both cases, and replace `answersAConflictingKeyWithAPossiblyExpiredPayment`.

**Test.** Two expected failures in `JournalUpgradeTest`.
