# A running host's cancel stopped a standby

**Found by** an independent test of aborts and claims, before their release.

**How it showed.** A host stopped with `JournalBehindException` at the cancel of another one, which was running and sent the abort.

**Cause.** An abort is sent once its cancel is final. The other host's import waits for the same finality, and so could end just before the abort.

**Fix.** The check repeats its survey for 2 s before it throws. A first version waited 5 s, longer than an existing test allows for the refusal. An abort that takes longer, as after a takeover, still stops the standby.

**Cost.** `JournalBehindException` for a cancel comes 2 s later.

**Tests.** `JournalClaimTest.opensAStandbyBetweenTheActiveHostsCancelAndItsAbort`.
