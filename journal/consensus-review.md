# What a second reader found in the consensus module

**Problem.** The seeded simulator passed 20,000 runs, but its malicious replicas only repeat, drop or
alter messages in ways that their author thought of. The module was therefore read against the
protocol rules by someone who had not written it. Each suspected defect became a script in
`org.zinnia.testbed.faultcases` first.

## Defects

| Counterexample | Malicious replicas | Fix | Test |
|---|---|---|---|
| A block response that includes the epoch change's root block is stored. No chain ends at the root any more, so the replica cannot vote in that epoch change, even after a restart. | 1 | The response is rejected. | `decidesAlthoughAPeerServesTheRootBlockBelowTheDecision` |
| A prepare certificate is withheld for 40 views of an epoch change. Every replica has dropped its block, and no leader may extend anything lower. | 1, after long asynchrony | Those blocks go to the chain store and are never dropped. | `decidesOnABlockWhoseCertificateAppearsFortyViewsLater` |
| An unrequested manifest of an old checkpoint wins every restart of a snapshot download. One chunk every few seconds counts as progress. | 1 | Only an asked peer may send a manifest. Progress is 256 chunks or 1 MiB. | `abandonsAnOldManifestWhoseChunksArriveSlowlyOrNever` |
| The leader requests a missing batch from the last peer that acknowledged it. An origin that withholds the batch and acknowledges last makes honest leaders look like censors. | 1 | Retries ask 1, 3, 9 and 27 peers. | `keepsHonestViewsWhenBatchesAreWithheldFromTheLeader` |
| A rejected message costs its sender the same whether it took one signature check or thousands. | 1 | The charge grows with the length. An epoch record has at most two proofs for each seat. | `chargesARejectedMessageByItsLength`, `refusesAnEpochRecordWithMoreProofsThanItCanNeed` |
| A leader pads the decision with valid, redundant proofs that every client must verify. | 1 | At most one proof for each proven seat. | `rejectsADefectiveDecision` |
| A replica stores an epoch record and crashes before it rolls back. If the winner is an ancestor of its tip, it restarts with old blocks on top of the new epoch. | 15 | A stored block executes only in its own epoch. | `rollsBackToTheWinnerAfterACrashThatFollowsTheEpochRecord` |
| A replica commit-votes a fetched, certified block without checking its history root. With its vote for the parent, that is a valid proof against it. | 21 | The root is checked before the vote and before execution. | `commitVotesACertifiedBlockOnlyIfItsHistoryRootIsCorrect` |
| More than six replicas compute a wrong state. No checkpoint forms, and no status says why. | 0 | The status names the banks that attest another root. | `reportsAWrongBalanceAndExcludesNobody` |

Reading missed the fourth. Its script passed with the first seed and failed with the fourth, where
the link delays happened to deliver the origin's acknowledgement last. The script now forces that
order. `-Dseed=N` repeats all scripts with other delays and leaders.

The reading also found three weaknesses that do not affect safety. [The library review](library-review.md) has their fixes.
