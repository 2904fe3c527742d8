# One faulty replica stopped a gateway with the receipt of a claim

**Found by** an independent test of the client library, on 4 replica processes.

**How it showed.** A replica added 2^62 to a gateway's `used_sequences`. `OrderRelay.run()` threw `JournalBehindException` with the next number 2^62 + 1, and `transfer submit` advised that number as `--first-sequence`.

**Cause.** `SequenceSurvey` accepts the highest number of an answer with its receipt. A gateway's first claim has number 2^62, and a real receipt.

**Fix.** The survey excludes an answer that reports a claim's number, as no honest replica does. An admin identity has no claims, and can still use those numbers.

**Cost.** None.

**Test.** `SequenceSurveyTest.ignoresAnAnswerThatReportsTheNumberOfAClaim`.
