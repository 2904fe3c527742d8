# `cancel(sequence)` hides another sender's cancel in a gap

**Found by** an independent test of the client library.

**How it showed.** A client without a journal cancelled an order as number 1, in a running journal's gap. 4 s later that journal called `cancel(1)`, and then paid a repeat of the order instead of stopping.

**Cause.** Cancels of one number without a key hash have equal content, so `SubmissionTracker.finishSubmission` stores the earlier receipt as the journal's own. `IdleCheck` clears every number below one that was sent, without a survey.

**Status.** Open.

**Tests.** In `CancelAcknowledgementTest`, the expected failures `stopsAtAForeignCancelThatAnIdleClientRepeats` and `stopsAtAForeignCancelThatAnActiveClientRepeats`.
