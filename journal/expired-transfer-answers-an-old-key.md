# An expired transfer answers a key of the converted journal

**Found by** an independent test of the refusal of possibly expired transfers.

**How it showed.** After an upgrade with a higher retention, an unpaid key with a sequence conflict got the receipt of an equal, expired order. An open key with its own rejection got an exception that named an expired rejection.

**Cause.** `KeyResolver` exempted a conflicting key from the refusal, although the journal cannot tell another journal's payment of that order from an expired own one. The refusal for a rejection also preceded an open key's abort.

**Fix.** The exemption is removed, and a conflicting key gets any refusal in place of its conflict. A key with its own failure ignores other rejections. For a possibly expired transfer with the key's reference:

| Key | The transfer is applied | It is equal and rejected |
|---|---|---|
| Final, with its own outcome | Own outcome | Own outcome |
| The reference is derived from it | That receipt, if the values are equal | That rejection, unless the key has a failure or conflict |
| Open, and its own entry is applied | Own receipt | Own receipt |
| Open, and its own entry has failed | Refused | Own failure |
| New, unexecuted, or with a sequence conflict | Refused | Refused |

**Rejected.** Throwing the refusal from `findSubmission(key)`, which programs of 0.2.0 do not expect. The futures fail instead.

**Cost.** A conflicting key that another journal has paid gets that payment's sequence number and no receipt.

**Tests.** In `JournalUpgradeTest`: `refusesAConflictingKeyWhosePaymentCanBeAnotherOrder` and `returnsTheOwnRejectionOfAnOpenKeyAfterAnExpiredOne`. The first replaces `answersAConflictingKeyWithAPossiblyExpiredPayment`, which required the false receipt from the same journal and log.
