# An order that was never sent was reported as REVERTED

**Found by** an independent test of recorded requests. A restarted primary read the standby's receipt for the number of its own unsent order. A recovery displaced that receipt. The unsent order then ended with `REVERTED` and the previous outcome `APPLIED`, which was the other order's.

**Cause.** Any displaced receipt of a submission's number set its disposition. A new number had cleared that until [an earlier fix](renumbered-order-loses-disposition.md) kept it. A client without a journal always had the fault.

**Fix.** The disposition and `onReversal` share one condition, `Submission.ownsReversal`. That has no cost.

**Test.** `SurvivingOutcomeTest.takesNoDispositionFromTheDisplacedReceiptOfAnotherEntry`.
