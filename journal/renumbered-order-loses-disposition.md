# A displaced order lost its disposition with its number

**Found by** a review of the client library.

**How it showed.** A recovery gave the number of a saved order to another journal's entry. The order was paid once, under a new number, and the listener got the reversal. But its final result had no disposition and no previous outcome.

**Cause.** `Submission.setSequence` reset the whole result.

**Fix.** It keeps `REVERTED` and the previous outcome.

**Cost.** None.

**Test.** `SurvivingOutcomeTest.keepsTheDispositionOfADisplacedOrderThatGetsANewNumber`.
