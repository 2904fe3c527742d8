# A running client refused a freed reference

**Found by** an independent test of the payment commands. A command cancelled the holder of a reference finally. An application with its own journal still refused another key with that reference, on every retry.

**Cause.** The refusal used the last journal check, however old. A refused key sends nothing, so no retry refreshed the journal.

**Fix.** `SubmissionRegistry` refuses a reservation conflict only after a check that started after the request, and restarts the check otherwise.

**Cost.** One survey before such a refusal. Later orders wait for it.

**Tests.** `ReservedPaymentTest.paysAReferenceWhoseHolderFailedAfterTheJournalCheck`.
