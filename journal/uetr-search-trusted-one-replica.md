# The search for a paid UETR trusted one replica

**Found by** an independent test of [that search](paying-once-in-the-client.md), before any release had it.

**How it showed.** A second gateway paid a finally paid UETR again, if its bank's replica omitted the event, or `--replica` named one that was cut off.

**Cause.** To save reads, the search believed the bank's own replica, or the selected one.

**Fix.** It always needs `f + 1` equal lists, and ignores `--replica`.

**Cost.** A message with new UETRs reads `f + 1` feeds.

**Test.** `PaymentFileTest.rejectsAPaidUetrThatTheOwnReplicaOmits`.
