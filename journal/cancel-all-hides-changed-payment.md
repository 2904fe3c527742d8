# `transfer cancel --all` hid a payment with other values

**Found by** an independent test of aborts and claims, before their release.

**How it showed.** A standby had paid a pending key with another deadline. The command reported an unknown outcome and removed the key from the journal, so a repeat had nothing to report.

**Cause.** The command read each submission's current result, and not the exception of its future.

**Fix.** It prints that exception, also as `error` in the JSON row, and exits with 1.

**Cost.** None.

**Tests.** `JournalCommandsTest.reportsAReferenceThatIsPaidWithOtherValuesWhenCancellingAll`.
