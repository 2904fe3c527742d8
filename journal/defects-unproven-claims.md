# A verified answer had a part that nothing proved

**Root cause.** A signature or a Merkle path covers what an answer contains. The code also trusted what it does not cover: that a list is complete, a cursor's fields, a chunk's position, or the keys that a file names for itself.

**What prevents it.** A list needs `f + 1` equal answers (`ComparedScan`), a feed counts only proven progress, and each check starts from a key or a hash that the reader already has. A feed still has [no proof of completeness](limits-against-the-promises.md#a-feed-has-no-proof-of-completeness).

## One replica's word became a bank's books

**Found by** an independent test of the audit tools, and by reading. One faulty replica removed the current receipt of a replayed credit, and `transfer reversals` wrote a camt.054 debit for money that the bank had.
One that omitted a transfer changed a statement's balances. Both exited with 0.

**Cause.** An entry has a proof, but its absence has none. The commands took that from the first replica that answered.
**Fix.** `ComparedScan` reads a range from `f + 1` replicas at once, and from further ones until that many give the same digest. Comparing only balances would miss omissions that sum to zero.

Honest replicas can learn of a late branch at different times, so their lists of reversals need not be equal. `ReversalTally` merges them by entry. A current receipt decides at once. Its absence needs a majority, and so does
dropping such a claim. With `f + 1`, both could count.

**Cost.** A statement or search transfers and verifies `f + 1` times as much, and is refused if fewer replicas are in reach. `--replica` keeps the former cost and trust.
**Tests.** `FaultyReplicaReadTest.listsATransferThatOneReplicaOmits` and `refusesAStatementThatNoSecondReplicaConfirms`; `CommandsAcrossForkTest.listsNoReplayedCreditOnOneReplicasWord`.

## An excluded bank omitted itself from exported evidence

**Found by** an independent test of the audit tools. `evidence export --genesis` wrote a valid file without one culprit, whenever that bank's replica was asked first.

**Cause.** `QueryClient.listProofs` took the answer of one seat of the genesis, before it had learned the later epochs.
**Fix.** It fetches the epoch records first, and unites their proofs with those of every seat. A proof is kept only if it names a replica key that no earlier one names for its epoch.

**Cost.** The call waits up to 5 s for a replica that hangs.
**Test.** `ProofListingTest`.

## A feed trusted two fields of a replica's cursor

**Found by** an independent test of the feed, with one lying replica.

| Field | Symptom | Fix |
|---|---|---|
| `final_height`, given as 0 | After an epoch change the replica repeated final events without `mayRepeat`, which only a rewind below that height set. | A rewind below the last block with events sets it, unless a reversal has withdrawn that block. Then the decision's lowest fork height is the bound. |
| `segments`, filled to the limit of 2,048 | Each honest replica added the real segment, and the client refused that as too many, for good. | The client keeps the segments that decisions list, and the last 128 others. A cursor has several positions, and must fit in 64 KiB. |

**Cost.** `mayRepeat` can be set without a repeat: after a restart in the middle of a withdrawal, or on a branch that the recovery missed.
**Tests.** `EventFeedTest.marksTheRepeatsOfAReplicaThatUnderstatedTheFinalHeight` and `continuesAfterAReplicaHasFilledTheCursorWithInventedSegments`.

## A client abandoned healthy replicas that read a long unlisted branch

**Found by** an independent test of recovery. A committee change closed a forked epoch, so no decision listed the losing branch of 1,000 blocks.
With 20 ms for each disk read, `transfer reversals` left every replica after 15 s and exited with 3. A feed would report itself stale and fail over.

**Cause.** A cursor's position in a branch is only a replica's claim, so the client counted it as progress only within the segments that a decision lists.
Those omit a missed branch, and the common blocks that a feed with openings reads again under each tip.
**Fix.** A batch carries `passed_block`: the displaced block that the replica read last, with its tip's certificate and its displacement.
`ReversalProgress` verifies it and counts the heights gained under each tip, for the listed tips and at most 128 others in a call. The feed and `FeedScan` use that one count.
A certificate alone was rejected as the bound: any certificate of the surviving chain would let a faulty replica claim its whole height.
A replica with a quorum of a closed epoch's keys can invent displaced blocks, as it could already invent reversals.

**Cost.** One optional field. One more block proof to send and verify in each batch while reversals are read.
**Tests.** `ReversalProgressTest`, `FeedReversalTest.provesADisplacedBlockThatHasNothingForTheBank`.

## Pruning made omitted events permanent

**Found by** an independent test of the feed. Another bank's replica omitted a credit and its return. The reconciliation had no difference, the bank pruned, and both were never booked.

**Cause.** `pruneEvents` raised the pruned height beyond what the bank's own replica had confirmed, so the relay skipped the events when the feed went back for them.
**Fix.** It stops at the cursor's oldest anchor, to which the feed returns if the own replica is proven faulty. The cost is the rows of the last 16,384 to 32,768 confirmed blocks.

**Test.** `FeedRelayTest.prunesNoHeightThatItsOwnReplicaHasNotConfirmed`.

## A forged proof of an unused number

**Found by** an independent test of the auditor's tools. A bank paid 500,000, and both verifiers then accepted its proof that the number was `UNUSABLE`. Every replica was honest.

**Cause.** A registry fragment does not state its position. Only its first 44 bytes marked it as the first, and a bank can choose enough bytes of its gateway limits to imitate those in a later fragment.
The TypeScript verifier also ignored everything after the gateways, so it accepted files that the Java one refused.

| Option | Why not |
|---|---|
| Parse more strictly | No argument bounds what a bank can imitate. |
| Add the preceding chunk to the proof | It shows another bank's gateways, limits and used numbers. |
| A position in each fragment, or a new field in the proof | Released clients and verifiers cannot decode it. |
| Compare the chunk index with the bank's id | Our first idea. One large registry moves all later ones, and the last of 2^k + 1 leaves has the same path as the second of two. |
| **A marker chunk as the left sibling of each first fragment** | Chosen. The path already carries its hash, so the proof keeps its format. |

**Fix.** The markers change the state root, so they start with rule version 3. Both verifiers and the client library require the marker, and both verifiers parse the whole registry.
A proof of 0.2.0 stays confirmed where its index is the bank's id plus 1 and lies in the root's left subtree. That holds unless an earlier bank's registry reaches 64 KiB or there are fewer account pages than banks.
Any other old proof is valid but `UNCONFIRMED`, because nothing tells it from a forgery.

**Cost.** One or two chunks of 7 bytes for each bank.
**Tests.** The vectors `unused-imitated-registry*`, `unused-unconfirmed-start*`, `unused-trailing-bytes`, `unused-empty-controls` and `unused-unknown-role`, in both verifiers. Version 0.2.0 calls the first five `UNUSABLE`.
`SnapshotTest.provesTheStartOfEveryRegistryFromTheFirstBlockOfTheCurrentRules`.

## A coordinator could substitute the genesis

**Found by** an independent test of the operator's tools. The coordinator sent a genesis with the banks' replica keys and its own admin keys. `node init`, `node start` and `genesis verify` accepted it, and the coordinator emptied an account.

**Cause.** Approvals were checked with the admin keys of the same file, and `node init` compared only the transport and replica keys.
**Fix.** `node init` requires the bank's own member file, and a genesis seat must equal it. Its admin key has then approved this very file. `genesis verify --member` gives gateway hosts the same check, and without that option no longer says that the banks approved.
A check without a new argument was rejected: the replica key signs nothing in the ceremony, and `genesis sign` can run on another machine.

**Cost.** `node init` needs `--member` for a genesis seat too.
**Test.** `GenesisCeremonyTest.refusesAGenesisThatOnlyTheCoordinatorsKeysApproved`.

## A backup's snapshot could set any balance

**Found by** an independent test of the operator's tools. The bank that supplied the backup edited balances in its snapshot. `log verify` called it valid, and `export-accounts` gave those balances to the new chain.

**Cause.** The state root was compared with a certificate in the same file, whose signatures nobody checked.
**Fix.** The tools and `backup restore` verify that certificate. `log verify` also recomputes the snapshot's state, because the keys of a closed epoch can certify any.

**Cost.** One more state root in `log verify`.
**Test.** `BackupCommandTest.refusesASnapshotThatNoCommitteeHasCertified`.

## `log verify` checked no signature of a replayed transfer

**Found by** an independent test of the auditor's tools.
The verdict was an unqualified `VALID` for a backup that lacked the signatures of its replayed transfers, and for one in which such a signature was overwritten.

**Cause.** A replay block has no signatures. They are in the displaced blocks, which the replay read without any check.
**Fix.** At each fork height, `DisplacedBranchVerifier` checks and executes the displaced branches like committed blocks, and undoes them. Comparing their hashes alone would have left the signatures to the branch's certificate. Displaced blocks without signatures count in `content_only_block_count`.

**Cost.** The command reads each displaced block twice more, and checks its signatures.
**Test.** `ContentTransferTest.checksTheSignaturesOfReplayedEntriesInTheirDisplacedBlocks`.

## `log verify` crashed on a long displaced branch

**Found by** an independent test of [the fix that caused it](#log-verify-checked-no-signature-of-a-replayed-transfer).
After a fork whose losing side had 280,000 reservations, `log verify` ended with "cannot undo height=68" on every honest log.

**Cause.** The verifier undid the branch, but the undo log had discarded its oldest blocks.
**Fix.** The undo log discards nothing above the fork while the verifier is on a displaced branch. A copy of the ledger would need a snapshot, which a fork during a replay does not allow.

**Cost.** The command's heap grows with the reservations and claims of one displaced branch. Replicas keep the bound.
**Test.** `ContentTransferTest.verifiesALogWhoseDisplacedBranchExceedsTheUndoLog`.

## An invented sequence number in a replay

**Found by** an independent reading of the ledger; it was not run on real processes.

**Cause.** A replay ignores the gap bound, and with it ignored the range of a sequence number. A faulty quorum can certify a displaced block with a negative number or 2^63 - 1, which no snapshot can encode.
**Fix.** Under rule version 3, the replay skips such an entry. It costs two comparisons for each entry.

**Test.** `ReplayTest.skipsNumbersOutsideTheRangeInABlockThatAFaultyQuorumInvented`.

## A rotation was rejected because of another key's proof

**Found by** an independent review of the proof of possession, before any release had it, and then shown in a test.
A rejected rotation leaves the parts of its proof in the state. A later valid rotation that executed before its own parts was rejected and used its number. Attackers could revert a saved rotation by copying it alone to a fork's winner.

**Cause.** The rotation was skipped only if a part was absent.
**Fix.** It is skipped whenever the stored parts do not prove it and one of the two preceding numbers is unused. That has no cost.

**Test.** `AdministrationTest.skipsARotationThatMeetsTheProofOfAnotherKeyBeforeItsOwn`.
