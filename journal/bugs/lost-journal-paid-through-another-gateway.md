# A key of a lost journal paid again through another gateway

**Found by** a review of the known limits.

**How it showed.** A command of 0.3.0 paid an order through gateway 0:8, and its journal was lost. After the import, the same command through 0:5 paid again.

**Cause.** The only trace of such a key is the reference that the old command derived from it and the gateway's id. `OldResults` tried only the caller's id.

**Fix.** It tries each gateway of the bank that has used a sequence number, by a registry proof. An order that was created after the import needs no search at all.

**Cost.** For an order from before the import, one registry proof and one lookup for each old gateway. Two gateways' old orders with one key count as one order, as in the import.

**Test.** `JournalImportTest.paysNoKeyOfALostJournalAgainThroughAnotherGateway`.

## What remains

- **No fix is possible** if the old library paid the order with the nil reference, or if the order was cancelled. The log then has a gateway, a number and the values, and only the lost journal tied those to the key. Two orders with equal values give the same log, so nothing can tell the repeat of one from the other.
- No fix is possible in the ledger or a replica either. The old reference is a hash of the key's text, and they get only another hash of it.
- The library and `PUT /v1/payments/KEY` did not make the commands' search. [Now they do](lost-journal-paid-through-the-library.md).
