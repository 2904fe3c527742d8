# Two hosts of a suspended bank replaced each other's claims forever

**Found by** an independent test of aborts and claims, before their release.

**How it showed.** With the same 500 open orders on two hosts and no new one, the gateway added 5,000 entries in 22 s.

**Cause.** Admission reported the fence before the suspension, so the fenced host aborted its numbers and claimed again. The client's mock replica reported the suspension first, which hid that.

**Fix.** Admission refuses a fenced transfer with an unused number for the suspension. Execution is unchanged. That alone would have blocked a fenced host's cancel, because the client read only the first refusal of a round. In a suspension it now also reads a later `REASON_WRONG_EPOCH`.

**Cost.** A host can learn of the fence only when the suspension ends.

**Tests.** `ClaimTest.refusesAFencedTransferForTheSuspensionWhileItsNumberIsUnused`, `JournalClaimTest.cancelsDuringASuspensionAfterAnotherJournalHasFencedIt`.

## A cancel beyond the send window

With more open orders than the window, a cancel was sent only in the retry after a refusal, about 1 s after the claim. By then the other host had claimed again, and that repeated for more than 25 s.

**Fix.** The first request after a claim also has the cancels and aborts beyond the window. It leaves when the claim is saved, while the other host needs that claim to be final. `RepeatedTakeoverTest` shows it.

**Cost.** One pass over the send queue for each claim. The hosts can still take over from each other once for the cancel and once for its abort.
