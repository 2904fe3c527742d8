# `cancel(sequence)` hides another sender's cancel in a gap

**Found by** an independent test of the client library.

**How it showed.** A client without a journal cancelled an order as number 1, in a running journal's gap. 4 s later that journal called `cancel(1)`, and then paid a repeat of the order instead of stopping.

**Cause.** Cancels of one number without a key hash have equal content, so `SubmissionTracker.finishSubmission` stores the earlier receipt as the journal's own. `IdleCheck` cleared every number below one that was sent, without a survey.

**Fix.** An idle client surveys the replicas before it sends a cancel into its gap. If the gap has a used number, the journal check imports it.

**Cost.** That cancel takes one more round trip, and needs answers from a quorum.

**Not covered.** A client with a receipt or a survey in the last 2 s sends the cancel at once, and still stores the other sender's as its own.

**Tests.** In `CancelAcknowledgementTest`: `stopsAtAForeignCancelThatAnIdleClientRepeats`, and the expected failure `stopsAtAForeignCancelThatAnActiveClientRepeats`.
