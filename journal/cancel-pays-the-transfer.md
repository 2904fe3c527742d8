# A cancel paid the transfer

**Found by** independent tests of recoveries and of the payment commands.

**How it showed.** After a fork, the runbook advises `transfer cancel` for a transfer that is `NOT_EXECUTED`. The command sent and paid that transfer. A library `cancel` during a journal check was dropped too, and the order was paid under a new number.

**Cause.** `cancelSubmission` ignored the request if the submission had any receipt, although that can be displaced or another journal's. It still released a held submission for sending. `onDisplaced` also cleared an earlier request.

**Fix.** Every cancel request is journaled, and none is cleared.

**Cost.** A transfer that executed before its cancel, and that a recovery then misses, is cancelled and not sent again. Its client gets a reversal proof.

**Test.** `CancelRequestTest`.
