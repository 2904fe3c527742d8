# `transfer cancel --all` hid a payment

**Found by** an independent test of the payment commands.

**How it showed.** A transfer timed out and then executed. `transfer cancel --all` printed "No transfer is pending" and exited with 0, which means that all are cancelled.

**Cause.** The command listed the open submissions after the journal check, which had finished that one.

**Fix.** It uses `listSubmissionsHeldAtOpen`, and reports each. `transfer pending` prints those that it finishes on standard error.

**Test.** `JournalCommandsTest.reportsAPendingTransferThatExecutedBeforeCancellingAll`.
