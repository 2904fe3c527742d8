# Reversals for a revoked gateway or a suspended bank

**Found by** an independent test of recoveries. A gateway saved a transfer on the losing branch, and the winner revoked its key or suspended its bank.
The replay reverted the transfer, and `onReversal` was never called.

**Cause.** The library called it only when the submit stream delivered a new receipt. A revoked key cannot look one up, and a suspended bank's transfer has none.

**Fix.** `ReversalResolver` presents each such receipt with `SubmitReceipt`, which needs no key. It starts when a replica refuses the key or the bank, and otherwise after 60 s.
A current receipt in the answer continues the submission as a lookup would. If `f + 1` replicas have none, the listener gets the proof without one, and again if a receipt follows.

**Rejected.** Reporting the displacement at the first refusal. A proof without a current receipt says `REVERTED`, which is false for a revoked gateway whose transfer the replay applied,
and one faulty replica could cause it.

**Cost.** None while lookups work. Otherwise one call for each receipt, or `f + 1` without a current receipt, at up to 64 calls a second for each client.

**Test.** `RefusedGatewayReversalTest`.
