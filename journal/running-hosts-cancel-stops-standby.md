# A running host's cancel stopped a standby

**Found by** an independent test of aborts and claims, before their release.

**How it showed.** A host stopped with `JournalBehindException` at the cancel of another one, which was running and sent the abort.

**Cause.** An abort is sent once its cancel is final. The other host's import waits for the same finality, and so could end just before the abort.

**Fix.** The check repeats its survey for 2 s before it throws. A first version waited 5 s, longer than an existing test allows for the refusal.

**Cost.** `JournalBehindException` for a cancel comes 2 s later.

**Tests.** `JournalClaimTest.opensAStandbyBetweenTheActiveHostsCancelAndItsAbort`.

## A takeover before the abort

The wait did not help if the cancelling host had stopped or was fenced: nothing in the log named the key.

**Fix.** A journal's cancel has the hash of its key in bytes that were padding. Version 3 of the rules executes it as a cancel, and earlier ones still reject it as malformed. Another journal imports it as that key's abort.
A cancel request no longer matches the cancel of another key under the same number. The wait remains for cancels that version 0.2.0 sent before its journal was converted.

**Failed attempt.** At first the cancelling journal still preferred an imported payment to its own cancel. After a failback it reported the standby's later attempt under the cancelled key. Its own cancel now decides too.

**Rejected designs.** A cancel without an abort has never been reported as final, so a standby could ignore it, but it would then pay a key that was saved as cancelled. A separate entry before the cancel would delay every cancel by a commit.

**Cost.** The operation's format changes within version 3. A standby of version 0.2.0 sees a malformed operation and does not stop at it, so all hosts of a gateway must be upgraded together. A payee's reversal proof can contain the hash.

**Tests.** `JournalTakeoverTest`, `ClaimTest.rejectsACancelWithAKeyHashOnlyUnderEarlierRules`, and the vector `cancel_with_key_hash`. `RandomFailoverTest` no longer lets a journal finish its cancels before the next takes over.
`ExecutionTest` had a cancel with a nonzero second byte as its malformed operation, and now sets the first byte of the remaining padding.
