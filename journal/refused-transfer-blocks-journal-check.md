# A refused transfer blocked the journal's check, and so every cancel

**Found by** an independent check of recorded client requests against the promises.

**How it showed.** A suspended bank had a refused transfer, and submitted another while its gateway reached two of four replicas for 8 s. No later cancel ended before the resumption.

**Cause.** A claim replaced the failed survey, so the check awaited a receipt or a lookup for every open submission. A submission in the send queue was not looked up, and a suspended one gets only refusals. Cancels wait for the check.

**Fix.** After such a claim, the check moves all those submissions from the send queue to the lookups. Its end queues them together, which keeps their order.

**Rejected attempt.** Moving a submission in every lookup also covers a number that a survey wrongly counted as used. But later entries then stay queued, and can overtake it.

**Cost.** One lookup for each queued submission after a failed survey.

**Test.** `SubmissionProgressTest.cancelsATransferOfASuspendedBankAfterAClaimHasReplacedASurvey`.
