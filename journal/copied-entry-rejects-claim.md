# A copied entry made the replay reject a claim

**Found by** an independent test of recoveries, on seven replicas of which three forked.

**How it showed.** On the losing branch a journal claimed and saved the numbers 0 to 2, and a client without a journal saved number 3. The attackers copied only that entry to the winner.
The replay rejected the claim and skipped its three transfers, which were reverted with proof.

**Cause.** A used number from `first_sequence` on rejects a claim, because its sender may have paid the journal's orders. The replay also counted the entries that followed the claim on its own branch.

**Fix.** `CopiedEntryIndex` finds the numbers under which the winner and the claim's chain have the same operation and outcome, and those do not reject the claim.
The replay of that chain would execute the same entries if the winner lacked them, so this adds no payment. Another claim, such as a relay's fence, still takes the claim's number or changes the token.

**Failed attempts.**

- The first version counted a copy from any segment that descends from the claim's. A sibling branch could then pay the copied order under another number. The same holds after a claim with a lower `first_sequence`.
- Ignoring all entries with the plain epoch was ruled out without an implementation. Content-only blocks lack the epoch field, so replicas would differ, and an order that version 0.2.0 paid on the winner would be paid again.

**Still open.** An unrelated entry that only the winner has, or that has another outcome there, still rejects the claim.
The first argument was that the ledger cannot tell it from an earlier payment of one of the journal's orders. A second reader found a gap, since the ledger can compare references, and tried that.

- The attempt ignored each transfer of the winner whose reference no displaced transfer of the gateway has. The expected failure then passed, but a ledger test paid an order twice, so the attempt was undone.
  An applied claim tells its journal that it lacks no entry. The winner's transfer can be an order that the journal sends only after the replay, which no block shows.
  `paysOnceIfOnlyTheWinnerHasAnOrderThatTheJournalSendsAfterTheReplay` is that case. So no rule of the ledger alone is safe.
- A safe fix needs every claiming sender to complete its journal and claim again after a replayed claim, before it signs for the new epoch. That is not shown to be impossible, and was not built.
  It could not save a transfer whose own number the winner has used, and the next unused number is what a client without a journal takes.

**Cost.** The replay rules of version 3 change. If a used number would reject a displaced claim, the replay reads the displaced blocks once more, and the winner's blocks that have the numbers used by both.
Without an index of entries, it scans the winner once for each 131,072 such numbers.

**Tests.** `ClaimTest.replaysAClaimIfALaterPlainEpochEntryIsCopiedToTheWinner`, and the `paysOnce` cases against a second payment. `replaysAClaimIfOnlyTheWinnerHasAnUnrelatedPlainEpochEntry` is an expected failure.
