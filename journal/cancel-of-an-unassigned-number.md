# A cancel of the next sequence number reported a paid order as cancelled

**Found by** an independent test of the payment commands. One host left an order pending under number 1, and a standby paid it under number 0. `transfer cancel 1` on the standby gave a final `CANCELLED`, and its cancel without a key hash stopped every other journal.

**Cause.** `SubmissionRegistry.registerCancel` accepted the next number, which a journal has not assigned.

**Fix.** With a journal that number is refused. A client without one still accepts it, because its previous process can have sent it.

**Tests.** `CancelRequestTest.refusesTheNextSequenceNumberOfAJournal`. Three tests of the commands had cancelled the next number. Two now cancel a pending order, and the one that needs a cancel without a key hash skips the number first.
