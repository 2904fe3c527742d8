# Changes made after a fault test failed

A test that is changed after it fails can hide a defect. Each change below was checked for two things:
whether the test is as strict as before, and whether the stated cause is real.

## The adversary holds the shared view of a same-view fork (`4ae38ff`)

`PromiseCheckerTest` failed `attacks_happened` once on an overloaded machine: the run forked, but in no
single view. The guess was that the malicious replicas had joined an honest timeout before the conflicting
proposal arrived. The change makes them wait for a commit vote in that view.

**Strictness.** The commit touches only the adversary. The scenario, the assertions and `AttackCheck` are
unchanged, and the honest replicas face a more reliable attack.

**Cause.** Confirmed in the simulator, with the test's 4 replicas and 20 seeds for each cell. Proposals to
one honest replica were held back. The cells count the runs in which both sides committed in one view; all
others forked in later views only, which is the observed failure.

| Held for | Before, first side | Before, second side | After, either side |
|---|---|---|---|
| 0 s | 20 | 20 | 20 |
| 3 s | 10 | 7 | 20 |
| 6 s | 0 | 0 | 20 |
| 10 s | 0 | 0 | 20 |

`ForkModeTest` now has the 6 s case.

**Cost.** The wait has no bound. With 31 replicas and 1 s of jitter, 6 of 10 seeds had not forked after
60 s; before the change all 10 forked, in 10 to 17 s and in views that were not checked. With 300 ms of
jitter all 10 still fork. Such a run fails `attacks_happened`, so it cannot pass unnoticed. The likely
reason, not confirmed, is that the malicious replicas then derive different start views.

## The fork of `readmit.json` lasts 30 s, not 10 s (`eb656a3`)

One of two runs, at a load average of 63 to 160, gave the gateways no conflicting receipts.

**Strictness.** No check changed, and no promise had been broken: the run failed because the attack did not
happen. The longer fork is a harder input, with about 30,000 displaced transfers against 621, and equals that of
`fork.json`. The readmission now follows the heal after 15 s, not 20 s, and 65 s of load follow it, not 75 s.

**Cause.** Plausible, but the run was not reproduced. In the simulator the same 14 replicas need 1.6 to 2.3 s
from the command to the first conflicting commits with 5 ms of jitter, 3.2 to 6.1 s with 300 ms, and 10 to
17 s with 1 s (10 seeds each; the last two with the adversary of that time). So 10 s is too short once
scheduling delays approach a second.

## `ForkModeTest` waits for the two replicas that it compares

`commitsOneViewOnBothSidesEvenIfTheFirstCommitsAtOnce` failed deterministically at seed 5, with and without
`4ae38ff`. It compared replicas 0 and 4 at the instant when any two honest replicas first conflicted. In 11 of
60 seeds one of the two had not yet committed; in all 11, both had committed in the same view 500 ms later. The
test was wrong. It keeps its seeds, waits up to 1 s for both, and now requires that their first new views are
equal, where it accepted any shared new view.

## `ForkModeTest` makes its own double spend

`keepsBothSidesCommittingWithoutEvidenceUntilHealed` requires a reverted receipt, but left it to the random
load whether both sides spent the same money. After changes of timing, seed 1 gave 8 kept, 87 replayed
and no reverted receipts, with every invariant intact. The seed and the assertions are unchanged; before the
heal, each side now empties bank 0's accounts, so a replay without a reversal would be a defect.

## The vote flood has a million votes again

When peers got a message budget, `InvalidVoteTest` was cut from 1,000,000 votes to 50,000, because its conflicting proposals then arrived beyond the
budget and were dropped. Dropping them is intended. The test now sends the proposals after 50,000 votes and the other 950,000 afterwards, and checks
the memory bound at both points. The sender is quarantined by then, so the second part shows only that its messages are not retained.

## Two failures that depended on timing

- `replacesAKilledReplicaByAFreshSeatUnderLoad` found a defect in the checker. It replays the replica with the
  highest tip, and threw when that was the new machine, which has no timeline. The checker was fixed, and the
  test is unchanged.
- `findsAConflictThatNoStatusShowed` planted one fault and expected two messages of one check, which lists only
  its first ten violations. A slow recovery has more than ten status samples, and they displaced the other
  message. It is now two tests with one fault and one of the same assertions each.

## Independent check of the later changes

An independent review compared each diff with the earlier test, by reading.

| Change | Verdict |
|---|---|
| `ForkModeTest` waits for both replicas (`f366946`) | As strict. The wait throws at its timeout, and equal first views imply a shared view. |
| `ForkModeTest` makes its own double spend (`48f777f`) | As strict. No assertion changed. It ends the load early, but `finishRun` already did so before the recovery. |
| The vote flood (`b66832c`, `fbcb729`) | As strict for memory: 50,000 retained votes would exceed the bound of 20,000 objects. Weaker for evidence, by design: it no longer shows that a sender beyond its budget is proven, because the product drops those messages. |
| One planted conflict fault in each test (`a1bdb33`) | As strict. Both assertions remain, and each must now be caused by its own fault. |
| The checker requires finality only once a checkpoint exists (`e64c14e`) | **Was weaker; corrected.** The exemption depended on what the product did, so a defect that stopped checkpoints after a recovery switched the check off. It now also applies whenever the running honest seats suffice for a checkpoint (`findsAnUnaccountedReceiptIfCheckpointsStoppedWithoutCause`). |

Five more tests were corrected without an entry here, and each is as strict as before. `WorkloadTest` (`cf77397`) keeps
its 2% and adds the rate after the ramp. `GatewayServerTest` (`a6b83d0`) allows further responses only without receipts and
refusals, and still requires the end of the stream. `BackfillTest` (`a6b83d0`) and `GatewayClientTest` (`450ac90`) only
force their preconditions. `SyncTest` (`a5181e5`) now requires the same block to be requested exactly twice.

## `WRITES_RESUME` allows a waiver when unproven seats block a reduced committee

Seven of 100,200 simulator seeds stalled in an epoch change, all with 4 malicious replicas of 7. The invariant required
writes to resume once three keys were proven, counted over all epochs.

**Cause.** The traces of all seven agree. Two keys were proven and excluded by epoch changes whose reports showed no fork,
and the third was proven only afterwards. That leaves five seats, whose epoch change needs all five: three honest, one proven, and
one malicious that does not sign. The protocol promises no progress there: an epoch change waits while more than `n - s` seats
neither sign nor are proven, and `n - s` is 0. The count "honest plus `f + 1` proven make `s`" holds only within one committee. At 31 the same happens with
17 malicious, of which 4 are excluded first (14 + 7 < 22). The guarantees now say so.

**Change.** After the usual 180 s without writes, the audit submits an empty committee change and a waiver for the honest seats,
and then requires every final invariant within another 180 s. It does so only if all of these hold (`FinalAudit.findWaiverSeats`):
the committee has shrunk; no decision displaced a commit-certified block; the newest epoch has not forked; the honest seats are
fewer than its quorum; and honest and proven seats together are fewer than its supermajority. Every other stall fails as before.

**Strictness.** No run is exempt, and the summary counts these runs as `waived`. On the unchanged product all seven seeds took this path and passed.
`EpochChangeCaseTest` scripts the case, and `PlantedFaultTest` shows that a stalled recovery of a fork gets no waiver.

**Independent check.** The cause is real. All seven seeds were repeated on the simulator of `17547b0`, and each ends with five seats:
three honest ones that have reported, one proven, and one malicious that is awaited. The invariant is weaker in exactly that case, where the
supermajority rule allows no progress, and it requires more there than before: the waiver must work. At 31 replicas with at most 14 malicious
ones and 11 proven keys the condition cannot hold, because honest and proven seats still make a supermajority after any smaller exclusion.

## `ReplayCaseTest` corrupts the winner's block earlier

A replay now reads the winner as its first step, before any proposal. The test corrupted that block after this step, so nothing
needed it again and it stayed corrupt. It is now corrupted just before the epoch record, after the last peer has fetched it. The test also
asserts that the block is still missing when the replay has begun. The final assertions and the case of a displaced block are unchanged.

**Independent check.** As strict: the block is shown to be missing during the replay and stored afterwards.

## Tests that the fetch from neighbors changed

- `fetchesNoBatchOfItsOwnAbandonedBlocksAfterAFailedView` required that no batch is ever requested. A replica now asks its neighbors for
  any batch that a proposal overtakes, which the simulator's random delays cause in healthy views. The test now requires that the failed
  view's batches exist, and that no replica requests one of them after it has left that view.
- `refusesAnEpochRecordWithMoreProofsThanItCanNeed` waited for a malicious replica and then read an honest replica's record. It now waits for both.

**Independent check.** The first test is narrower, since requests in healthy views are now intended, and as strict about its subject: it fails
when `Dissemination` does not register its listener for the batches of undone and executed blocks. The second changes only a precondition.

`NeighborFetchTest` first required a vote for the view's last block, which a replica rightly omits once that block's certificate has ended the view.
It now requires a vote for every other block of the view, and fails if no neighbor is asked.

**Independent check.** It omits one block and checks all the others, and it fails with `NEIGHBOR_COUNT = 0`.

## The adversary agrees on the shared view

The unbounded wait of `4ae38ff` stays, and the runs in which it never ended are explained in
[the fork attack](fork-attack.md). No scenario, seed or check changed.

**Independent check.** As strict: `scenarios/` and `AttackCheck` are identical to those of `17547b0`. The runs behind the cause were not repeated.

## `censor` and `slow-leader` get a view

These modes act only in a leader. Once a fast leader could keep its view for minutes, a period of 25 s in
`ten-liars.json` could not be expected to include a malicious one; with views of 5 s, six honest leaders in a row
already had a chance of 7%. No run had failed for this reason. The modes now send timeouts that end an extended view, as does
`withhold-batches`, and the next mode waits up to 20 s until an attacker has led. The timeouts do not count for
`attacks_happened`. The wait shortens the following period, which still has to show its own attack.

**Independent check.** The cause follows from the 300 s bound on a view. The checks are unchanged, and the leader modes now always act unless the wait
times out. One exposure is smaller: after a full wait, `accuse` runs for 5 s instead of 25 s.

## `MisbehaviorModeTest` makes the empty replica ask a liar

`syncsAnEmptyReplicaDespiteCorruptAnswers` failed once after changes of timing, because no corrupt answer had been
sent: no request had gone to a malicious peer. It passed again after unrelated commits. The seed and the
assertions are unchanged; honest manifests are now dropped until a corrupt answer has been sent.

**Independent check.** As strict. The filter ends with the first corrupt answer, and the replica must still sync in all four rounds.

## A test that left out a load shard

`servesAndChecksTwoLoadsOnADetachedClusterWithAGeneratedHistory` ran one of two shards and expected a clean check, which the checker now rightly refuses. It runs both shards.

**Independent check.** As strict: the assertions are unchanged, and the second load now runs completely.

## Tests that took a saved outcome for a settled one

Commands now wait for finality, and a saved rejection or cancel exits with 3.

- `PaymentFileTest` expected exit code 1 for a saved rejection, and now expects 3. `ForkTest` and one step of `ConsortiumTest` add `--wait saved`, because three of four replicas finalize nothing.
  `ForkTest` uses one journal for each branch, since a shared one shows the first receipt to the second branch.
- `GatewayRecoveryTest` read a reverted receipt from `getSaved()` after the recovery. It reads it before, and also asserts that the result is withdrawn.
- `GatewayClientTest` certifies a checkpoint before it expects `SequenceConflictException`, and `GatewayCrashTest` before it reopens a journal with final entries.

**Independent check.** As strict, as are `CommandsAcrossForkTest`, `NextSequenceTest`, `ClosedEpochReceiptClientTest`, `DisplacedReceiptTest`, `FeedReversalTest`, `FeedConnectionTest`,
`GatewayServerTest` and `ReversalProofTest` against their earlier forms. `LargeReversalFeedTest` had shrunk from 65,536 entries to 8,192, which is less than a replay block can hold.
`FullBlockReversalTest` has the full size again, at the feed reader and without the network.

## The checker beyond the bound for finality

With four faulty replicas of six, the checker reported every displaced final receipt and every stale read of a displaced checkpoint. Neither is promised there.
Such a receipt now needs the accounting of a saved one. The export also lacked the branches that a decision had missed, and the cancels with which the library consumes their rejected numbers.

## `WRITES_RESUME` allows fresh seats for culprits that were re-keyed before their proof

Seed 334 at `58db8743` and seed 4717 at `68013841`, both with 2 malicious replicas of 4, stalled in the epoch change of epoch 1.

**Cause.** During the fork, a waiver let one side decide epoch 0 without a proof, and that decision gave a malicious seat a new key. The proof arrived
afterwards. It names the old key, which anyone may hold by then, so it cannot count against the seat. Two honest seats and one proven seat do not make
the four that the next decision needs. The guarantees list this limit, and the script ends the misbehavior for that reason, but the malicious replica stayed silent.

**Change.** After the usual 180 s without writes, the audit submits fresh seats for exactly these banks, once in an epoch, and then requires every final invariant
within another 180 s. It does so only if the honest seats and those with a proven current key are fewer than a supermajority, and only for seats
whose earlier key is proven (`FinalAudit.findRekeyedCulprits`). `PROVEN_SEAT_IS_EXCLUDED` still fails a decision that had the proof and kept the seat.

**Strictness.** No run is exempt: the documented remedy must work. `ContinuedCulpritTest` scripts the case.

## The last check of identical histories allows entries in flight

Seed 1080070 at `50383ec9` (2 malicious replicas of 7) failed `HISTORY_IS_IDENTICAL_AND_GAP_FREE` with two replicas one block behind the other three.

**Cause.** The malicious banks kept sending valid entries, so every block had some, and the links took up to 150 ms for blocks 60 ms apart. The audit required equal entry counts
at one instant, and none of its samples had them. No replica was stuck, and nothing promises simultaneous commits.

**Change.** Every attempt before the timeout is as before. The last one requires each honest history to be a prefix of the longest, and to hold every entry that any
honest replica had committed 400 ms earlier. Receipts and balances are checked as before.

**Strictness.** A replica that lacks one entry for longer than that still fails, which `PlantedFaultTest` shows.

## `WRITES_RESUME` allows a waiver when malicious seats stop signing in a committee change

Seeds 3591499 (2 malicious replicas of 7) and 3480816 (1 of 4) at `4cd16f14` stalled in `RECONFIGURING`, with all reports present.

**Cause.** The adaptive attacker signed with the malicious keys. The malicious replicas took that for a clone and stopped signing for good, although the script ends their
misbehavior so that they vote. The honest seats alone are no supermajority, nobody is proven, and the guarantees name a waiver as the way out.

**Change.** After the usual 180 s the audit submits a waiver for the honest seats, if they make a quorum, all of them are `RECONFIGURING`, they and the signing malicious
replicas are fewer than a supermajority, and the script has submitted no waiver in that epoch (`FinalAudit.findSeatsOfStalledChange`).

**Strictness.** A stall with a signing supermajority fails as before, and so does a stalled recovery or a script's waiver that has no effect. Every final invariant
must hold within 180 s of the waiver. `EpochChangeCaseTest` scripts the case.

## A leader's handover

`LeadHandoverTest` required a `Timeout` message from the stopping leader. If two others time out first, the leader's own vote completes the certificate, and it sends only a `NewView`. The test now also accepts
a `NewView` whose certificate has the leader's vote. A second review found that any `NewView` would be too weak, and that `findRekeyedCulprits` did not check that a key had changed; both are corrected.

## A relay that runs through a restore

In `OrderRelayTest.stopsBeforeARestoredDatabasePaysAgain`, a relay that keeps running now stops for the loss that it has stored, before it looks up order 4. Only that case's expected message changed; the next sequence number and the payments are checked as before.

## A reverted checkpoint, and a second epoch change

`EpochChangeCaseTest.dropsACheckpointThatTwentyMaliciousReplicasHaveReverted` waited for writes in epoch 1. The proof against the twentieth culprit now arrives after the first decision,
so epoch 1 rightly closes after 0.15 s. The test accepts any later epoch. It also checks every replica's checkpoint at every instant instead of once, and asserts that one was reverted. It fails without the fix.

## A second reading of the checker's relaxations

| Change | Verdict |
|---|---|
| A reversal names more than `f` seats of one epoch. | **Too weak.** Any closed epoch counted, so two culprits of a later committee of four proved a reversal among 31. The record now has the displaced block's epoch. |
| The saved feed of a lost branch is skipped. | **Too weak.** A feed that had continued without withdrawing its events passed. It must now stop on that branch, and be complete below it. |
| Reads above the attested height are skipped after a lost branch. | **Too weak.** That also covered the surviving side, which is checked again. |
| A lost branch needs no view with two blocks. | Kept. It confirms the attack's mode, not a promise, and conflicting receipts are still required. |
| `await-signing` before a fork | Kept. It is a precondition of the attack, and its timeout fails the run. |
| A bundle may have blocks without signatures. | Kept. Their content is verified against the results root, and the verdict counts them. |
| `ConsortiumTest` waits for a checkpoint. | Kept. The test asserts a positive checkpoint height; `member ready` itself needs none. |
| `PaymentReadersTest` knows pacs.004. | Kept. An unknown type is still refused, and so is pacs.008 content under that name. |

## Port collisions

Three fixtures and the testbed each probed a random port and bound it later, and `SessionTableTest` once lost its port to another process. Holding each port until its node starts
does not cover a node that is stopped and started again. Now a process owns whole blocks of ports, by a lock port that it keeps bound. A detached cluster loses that lock when its command exits.

## The handover of the lead

`LeadHandoverTest` failed once on a loaded machine, although the lead had passed before the node stopped. The three peers had formed the timeout certificate without the leader,
and the test took the leader's own timeout for its refusal. It now accepts any new view that the leader itself sends before it stops.
Requiring a later view in the stopped node's status failed, because a timer refreshes that status. Accepting the three peers' timeouts let a mutant pass that did not wait for the handover, as a second review showed.

## Late certificates before their blocks

`AbandonedBlockTest.spreadsALateCommitCertificateAndItsBlocksToAReplicaThatMissedIt` took the stored certificate as the sign that its blocks had arrived. That order [hid lost branches](defects-missing-branches.md#lists-were-complete-without-a-lost-branch), so it now also waits for the block. Its assertion is unchanged.

The set-up of `FeedReversalTest` failed once with a refused connection to a replica that had just restarted, before any epoch change. Its wait for the receipt now repeats that call.

## Mutations of an unconfirmed proof

`DocumentMutationTest` failed once on a random draw. A run of all 135,869 mutations showed that two more verify: number 0 in the two vectors whose verdict is `UNCONFIRMED`, which they keep. It now skips exactly those.

## A planned change that meets its rival

With seed 9148633 the simulator's operators submitted a planned change to a replica that held only the rival change, which the scenario had planted. The replica rightly refused it, and the run counted that as a crash. The operators now repeat a change after exactly that refusal, and only in a run without malicious seats, because otherwise no replica may hold the rival. Every other one still fails the run.

## Limits before the first checkpoint

`MemberControlsTest` failed now and then because it set its first limit before the chain's first checkpoint. It now waits for that checkpoint; its subject is the second limit.

## A cancelled credit

An earlier report asked that a payee see a displaced credit as `REVERSED` once its number has a final cancel, and its script now fails. That cancel can be another journal's, and the library then pays the order under a new number, so `REVERSED` invited a second payment. The row is `NOT_EXECUTED` again, but it keeps that fix's current outcome and its proof of `REVERTED`.

## A claim after a final revocation

With seed 9159128, `FINAL_REVOCATION_HOLDS` failed because a replay applied a claim of a finally revoked gateway. The check predates claims. The promise is about transfers, and the ledger's rule replays a claim on purpose: otherwise the entries behind it would be fenced and skipped, instead of rejected with a receipt. The check now allows a claim in a replay block, and is unchanged for every other entry.

## Independent check of every change since 0.2.0

An independent review compared each test, fixture and checker at `608978f0` with `35b7ec0f`. No scenario changed, and no test file was deleted.
The verdicts are by reading, unless a run is named. The restored cases pass. This does not cover later commits, which [lost three cases](#independent-check-of-the-last-fixes).

| Change | Verdict |
|---|---|
| `JournalCheckTest` | **Lost two cases; restored:** a crash after a key was bound to a rejected attempt, and a repayment after a rejection without an abort. The other expectations follow from aborts and renumbering, and each order is still paid once. |
| `InvalidProposalTest` | **Lost a case; restored:** a block with neither rule flag. |
| `CommandsAcrossForkTest` | **Lost a case; partly restored:** a cancel of a number without a known order. Its original assertions fail: that cancel reports `UNKNOWN` until it is final, despite `--wait saved`, and later no `previous_outcome`. The final outcome, balance, reversal and statement are checked. |
| `OrderRelayTest` | **Weaker.** The limit for reporting a restore rose from 1 s to 2 s, because the relay now fences first; it takes up to 1.5 s. The revocation now follows a claim. `throwsIfTheGatewayIsRevokedBeforeItsFirstClaim` has the former set-up, without its entry count, because no order is sent before a claim. |
| `ReplayAudit` | Stricter for segments that are presumed saved. Weaker by two documented rules: a replayed claim, and an entry that a second journal's claim fenced. The read limit gains one block for each claim. |
| `FeedCheck`, `PromiseChecker`, `FaultBounds` | Stricter: the saved feed of a lost branch must now be complete. The final feed is excused only from blocks that no replica has listed. |
| `ReadProbe` | As strict. A cut-off replica's newest balance is checked like a current one. |
| `ClientAudit`, `FinalAudit`, `ClientScenario`, `Payer`, `PaymentOrder` | Stricter: exemptions were removed or narrowed. |
| `BankFaultTest`, `SeededRunTest` | Stricter. The first always runs. The second pins 32 seeds instead of 2, but still asserts no path. |
| `StaleReadTest`, `ClientJournalTest`, `SigningRecordTest`, `SignerTest`, `SignerAccountabilityTest`, `NodeTest` | Stricter. |
| `ExecutionCostTest`, `TestChain`, `StaleSignatureTest`, `EntryGenerator`, `ModelLedger` | As strict. Rotations get proofs of possession, and the step limit is unchanged. Both rotation attacks still reach the search for a used key, which precedes the proof. |
| `GatewayLimitTest`, `LedgerPropertyTest`, `FormatFixtureTest`, `DocumentsTest`, `SignerStateTest` | As strict. Version 2 is still checked beside version 3. |
| `MockReplica`, `MockChain`, `SimulatedProcess` | As strict for payments. Their counts of entries omit claims, and each process has its own seed for its claim tokens. |
| `NextSequenceTest` | Stricter: it requires the receipt, where it ignored a timeout of 2 s. |
| `LeadHandoverTest` | Stricter, and it replaces both forms above: only the leader's own timeout counts. It failed in a run without `handOverLead`. |
| `StaleCheckpointTest` | As strict. One test keeps the refusal, and the other requires it until the state is recomputed. |
| `BlockTimesTest`, `ForkTest`, `IncidentTest` | As exact, for changed rules: [overlapping times](defects-block-time.md#statements-and-searches-when-two-epochs-have-the-same-times), and `NOT_EXECUTED`. |
| `DocumentMutationTest`, `GovernanceDriver` | Weaker by exactly the cases described above. |
| `BlockTimeTest`, `PaymentReadersTest`, `ReplayCaseTest`, `FeedRelayTest`, `RecoveredCluster`, `ContinuedCulpritTest`, `UnusedSequences` and all others | As strict: extracted helpers, new signatures or preconditions, or exact counts that now include claims. |

## Independent check of the last fixes

Fixes after `608978f0` dropped three cases of upgraded journals, and `ae5cc240` restored them: an interrupted comparison of format 2, a resuming key without a reference, and a submit during the comparison. They pass.

An independent review compared each test and mock at `be3a28a8` with `d6e42586`. None hides a fault. The verdicts are by reading, and by a run of both upgrade classes.

| Change | Verdict |
|---|---|
| `refusesOnlyTheValuesOfASkippedTransferWithoutAReference`, `paysAnOpenKeyWithoutAReferenceAndWithOtherValues`: first sequence 1 instead of 0 | As exact, for a [changed rule](paying-once-in-the-client.md). With 0 they required a payment that can be an order's second. `refusesOtherValuesUntilASkippedTransferWithoutAReferenceIsAcknowledged` has that input. |
| `refusesOnlyTheValuesOfAPossiblyExpiredTransferWithoutAReference`: the same | **Lost a case; restored** as `refusesTheValuesOfAPossiblyExpiredTransferWithoutAFirstSequence`: a new key with equal values, and no first sequence. |
| `continuesAfterAGapCancelOfTheSecondFormat` became `stopsOnceAtAGapCancelOfTheSecondFormat`. | **Reversed**, for a [changed rule](paying-once-in-the-client.md). It required the payment that an expected failure forbade for the same input. A single journal of 0.2.0 can now stop once. |
| `rejectsADuplicateUetrAgainIfThePreviousReleaseLeftItsFirstRowPending`: `--timeout 120` instead of 5 | Stricter. The run waited for a row that it held itself, so no timeout hides the bug. The test now also requires exit code 1 and `ACSC`. |
| `MockChain`, `MockReplica` | As strict. The new gateway and `finalHeight` change no default. |
| All others | As strict or stricter: more parameters, extracted helpers, or a removed `@ExpectedFailure`. |

`f7f75300` replaced `cancelsTheTombstoneOfAnInterruptedRun` with `completesTheTombstoneOfAnInterruptedRun`. A second review found it as strict, for a [changed rule](paying-once-in-the-client.md). It keeps every assertion, and adds `AM05` through a second gateway, which requires the reservation. The interrupted run now leaves a cancel without a reservation. No release and no current command writes the former input, a tombstone's reservation without its cancel. Only the retention leads to that state, and `TombstoneRetentionTest` covers it.

## Payment ids

Tests of journals, claims, aborts, reservations, tombstones and sequence gaps were deleted with those mechanisms. The scenarios that users can still cause were condensed into new tests, not converted one by one.
A separate review compared the checkers of the simulator and the testbed with `a852eaac`. It did not compare the tests of the client and the commands.

| Change | Verdict |
|---|---|
| `SAVED_ENTRY_KEEPS_ITS_AUTHORITY`, `FINAL_REVOCATION_HOLDS` | Stricter: the exemptions for claims are gone. |
| `REPLAY_COST_IS_BOUNDED` | Stricter than before `8819a6ac`: every term for rejections, claims and waiting replays is gone. |
| `CommandsAcrossForkTest` | Restored: its expected failure passes. |
| `ReadProbe` | Records the stale flag unchanged. The checker derives from it what the probe used to. |
| `FeedCheck` | As strict as before `a3835b62`, which dropped a lost branch's blocks before it looked for their reversals. |
| `ClientAudit`, `FinalAudit`, `ReplayAudit` | **Weaker at first; restored.** They missed a payment under a foreign id, trusted a replica's own forgotten height, and skipped the last closed epoch. |
| Saved entries of a segment below the forgotten height, or of the other format version | Exempt, as the ledger's rules leave them out of a replay. |
| `PromiseCheckerTest.findsAStallThatNoStatusShowed` | Plants the state `ACTIVE` as well as the height. It relied on the real run for the state, and failed once on a loaded machine. Changed after the review. |
| The testbed's read of a gateway | **Weaker.** A gateway has no used numbers to compare, so only balances show that a stale read is the checkpoint's. Lookups of orders are checked in addition. The read was [deleted later](testbed-scale.md#changed-checks). |
| Seeded runs with a small retention, a third of all | They have no timed attack, so they check neither `PAUSE_IS_BOUNDED` nor `BLOCKS_ARE_BOUNDED`. |
| `PayerHost` | Accepts a conflict for a watched receipt whose id another operation won, after 20 of 4,000 seeds failed on that documented result. The receipt is still compared with the history. |
| `BackfillTest`, `SyncTest` | No longer wait for signing, since a replica without its index prepares no block. |
| `LeaderChangeTest.replacesALeaderThatKeepsTheBackoffRaised` | Its delay is 1,300 ms instead of 1,500, at which the leader fell for another reason. It now asserts the reason. |
| The expected failures of the withheld certificate and the continued culprit | Deleted with unchanged behavior. They are [limits](../docs/guarantees.md#limits) with tests of what is promised. |
| `refusesACancelledIdWithAnotherAmountOnAStandby` | **Weaker:** a cancel has no values, so its key is rejected with any. |
| `ManyEpochsTest` | Builds 1,000 epochs instead of extrapolating from four, under the same bound. |
| `ArchitectureTest` | Each class of `org.zinnia.client` is its own slice, because that package has both the entry points and the value types. |
| `RecordDownloadTest`, `OTHER_SUCCESSOR` | Changed for a stricter rule. When all replicas contradict the anchor the client now stops, which a new test requires; the old case has `f` of them. One confirming replica still outweighs the others, since the anchor exists to select a successor. |
| `refusesBeyondItsLimitAndRefusesPendingEntriesWhenItLosesTheQuorum` | A replica now takes its 4,096 entries, so it pauses the core and sends 65,792. The assertions are the same. |
| The test that a caller gets no winner path unless it asks | That half is deleted with the option. |

## Independent check of the work on throughput

A reviewer who wrote none of it read every change to a checker or an existing test from `7e63f4cc` to `42caa590`, and `2b1cc594`. No existing scenario changed. "Fails" means that the former test was run on the new code.

| Change | Verdict |
|---|---|
| `2b1cc594`: `ClientAudit`, `FinalAudit`, `ReplayAudit` | Stricter in all three. The forgotten height now comes from the blocks, not from the replica under test. |
| `HorizonModel`, `LedgerModel` | Follow the new rule in both directions: a group with an old expiry time must be skipped, and no other may be. |
| `ConflictingProposal`, `CostlyEntries`, `Forgery`, and the tests that construct a group or a heartbeat | Only new parameters. |
| `WideAreaAttackTest.carriesALargeBankWhileFaultyOriginsSendJunk` | **Another workload, same limit.** The bank sends valid entries. With its former invalid ones the test still fails (18,965 of 30,000), since only executed entries raise a limit. Accepted: an honest origin checks signatures before it batches. |
| `BatchBandwidthModel` | Requested copies now precede new batches, as the message priorities have it. The rate of the existing tests is unchanged. |
| `NeighborFetchTest` | **Weaker.** Two seats crash, so that every block needs the voter. The former test fails: the voter misses two of the first ten prepare votes. The review added that no view times out and that there are at least ten votes. A second test has the former workload, and requires the height without a block request. |
| `LeaderChangeTest.votesForProposalsThatTheLeaderSendsOnlyToOthers` | **Weaker** in the same way, for a changed rule: a certified block gets no prepare vote. The former test fails with no vote. It still forbids a fetched block in both phases, and now also a timeout. |
| `ThrottlingReplicaTest` | **Weaker.** Without the redirect, far replicas at 300 ms delay the receipt to 1.5 s; the limit was 1 s. `7e63f4cc` also misses it without the redirect. The test had moved them to 30 ms, and the review added the 300 ms case with 1.6 s. |
| `GatewayRedirectorTest` | Deleted with its class. |
| `OmittingNeighborsTest` | No longer an expected failure, with the same limits. |
| `ReceiptLatencyTest`, `SendQueueTest` | As strict. The first asserts the peak, of which the former value was three times. |
| `MockSubmitSession` | Takes round 0 as unordered, as a replica does. |
| `CatchUpReadTest`, `MessageMutationTest`, `ImportedKeyTest`, `NodeScrubCommandTest` | Stricter: more seeds, messages or assertions. |
| `ReplayCaseTest`, `RetiredKeyTest`, `SubmitStreamTest` | Establish a state that their unchanged assertions assume: a tip that is no checkpoint, a settled sync, a key on the second replica. |
| `GatewayServerTest` | As strict. It corrupts the id, which a packed batch stores whole, and sends to the new limit. |
| `ReturnTest`, `OldKeyRepeats` | The former expectation was the wrong answer. The replacement also checks the balance, and `JournalImportTest` has the removed file. |
| `RecordDownloadTest`, `FeedReversalTest` | As the rows above say. |
| `LegacyClaimTest`, `FormatFixtureTest`, `SignerTest`, `FeedRecoveryTest` | The same assertions through another API. |
| `feed_matches_history` | Stricter: more banks, repeated events, and a lag of at most 2 s at the end. **Weaker:** it compares a count and a 64-bit sum for each block, and skips a partly delivered block that is not yet due. |
| `PromiseCheckerTest`, `FeedCheckTest` | Stricter: an added and a replaced event are cases too. |
| The checker's parallel passes, `LedgerReplay`, `ReceiptCheck` | The same conditions. Each gateway's records stay in order on one thread. |
| `PromiseCheckerTest.findsAStallThatNoStatusShowed` | Plants the state `ACTIVE` as well as the height. It relied on the real run for the state, and failed once on a loaded machine. Changed after the review. |
| The testbed's read of a gateway | Deleted. It only checked that a gateway of the genesis exists. |

The reviewer also broke four new safety rules on purpose, and existing tests caught each:

| Fault | Caught by |
|---|---|
| A prepare vote for a block that was executed without checks | `CatchUpTest` |
| A new key keeps the version of the key set | `PaymentIdTest`, `StaleSignatureTest` |
| A merge omits keys from the shared filter | `PaymentIndexerTest` |
| The ledger ignores the signed expiry time | The ledger's `HorizonTest` |

## Independent check of the work on growth and upgrades

A reviewer who wrote none of it read every change to a checker, a scenario or an existing test from `353aee8f` to `2e3f56bb`, and `be185524`.

| Change | Verdict |
|---|---|
| `81243526`: `ConflictCheck` | The cause is real: it compared a receipt through one origin with the freeze of another. As strict: a block's first receipt is never later than that of its transfer, and displaced blocks are checked too. |
| `1a421feb`: `ReplayAudit` | The cause is real: rule 2 of [the replay](../docs/ledger.md#replay) skips a read-only gateway's entries. **The exemption was wider than the rule,** since it also covered older replays, which reject those entries. The review limited it to version 4. |
| `be185524`: `PromiseCheckerTest` | As strict. It plants the state that the unchanged assertion assumes. |
| `AttackCheck`, `FeedLag`, the cut links of feeds | Stricter. |
| `CatchUpFigures` | The same maximum, and now also one for each start event. |
| The three `history-200` scenarios | **A smaller payment index:** they retain 375 million entries, and the default is 2^30. Their figures hold for that retention. Two also run longer, and one restarts all replicas. |
| `SpreadingTest` | **Weaker,** for a documented change: requests are undelayed up to 25 a second, not 100. The former workload has a new test, whose limit rose from 54 to 60 requests in `6f00be12`. |
| `LostBranchTest` | The same counts in new wording. The advice now allows any of several banks, and the test follows one choice. |
| `CatchUpTrafficTest` | The wait for a late block lost its test in `601748a8`, and has one again since `0a44ed89`. |
| `ArchivedHistoryTest`, `HistoryGeneratorTest` | Fewer bytes, because a transfer now counts as 110. Both have more assertions. |
| `examples.test.ts` | The tests of the deleted example are replaced. The payment files must debit the same amounts. |
| `DifferentialFuzzer`, `FixedKeyVerifierTest`, `BatchTest`, `VectorSha512Test` | Stricter: enlarged tables, the vector kernel, and the JDK as the reference. |
| `PeerTransportTest`, `ParityTest`, `SessionTableTest`, and the tests of messages and of the ledger | The same assertions at the new packet length or through another API, and more cases. |

The reviewer also read the staged upgrade, the vector recoder, the interleaved filters, the reserved key segment, the partial fetch and the account limit, and found no wrong answer.
With two new seeds, the vector kernel agreed with the library on 156,075 signatures, about half of them corrupted. No fault was planted.
A node that has missed a committee change still accepts the approval that it revokes, and switches if it has staged the release. The manual now says to unstage first.

## The simulator's operator repeats evidence that got no answer (`1414da63`)

A reader who did not write it found it as strict as before. The repeat follows only a missing answer, as `evidence submit` requires, and the invariant and its timeout are unchanged.

## `PaymentRunTransferTest` waited for an impossible balance

Its loop numbered bank 1's transfers from bank 0's count, and the expected balance follows from that number. The loop ran only if no checkpoint had passed the last batch yet, so the test failed only now and then.
The numbers now start at 0, and the loop always runs. No assertion or timeout changed, as a later review confirmed.

## Independent check of the final changes

A reviewer who wrote none of it compared this file with the commits since `a852eaac`, and read every change to a checker, a scenario or an existing test after `2e3f56bb`. No existing scenario file changed after that commit.

The sections above miss no change to a checker. They did not cover the other tests from `a852eaac` to `7e63f4cc`, which were only screened: of 278 changed test methods, the 15 with fewer assertions were read, and so were the names of the 431 deleted or renamed ones.
What they lost is about journals, claims, reservations, sequence numbers and clients of older formats, all deleted. The two expected failures of a withheld certificate, and that of the continued culprit, are recorded above.

| Change | Verdict |
|---|---|
| `ConsortiumTest`, `FrozenDetectorTest`, the receipts that the promise check presents | Stricter: the end of the message, a power loss, and 2,000 receipts of every age instead of 200 recent ones. |
| `8978abba`: `EventFeedTest`, `GatewayServerTest` | For a [changed rule](../docs/event-feed.md): a batch of another bank's replica is stale. The tests wait for `deliveredHeight`, which has the former meaning of `completeHeight`. |
| `BOOKS_EQUAL_THE_LEDGER`, `feed_equals_history` | Stricter: no event may be missing at or below a `completeHeight`. |
| `FeedRecorder` | As strict. It records the confirmed height instead of that of the cursor, which can be displaced. A due block above it still fails the run. |
| `FailoverTest` | The same assertions. The fault is now in the lookups, which replaced the signed repeats. |
| `RecordDownloadTest` | The timeout is a minute instead of 5 s. As strict: the download is held until the payment is saved. |
| `SeededRunTest`, `WideAreaAttackTest`, `RecordDownloadTest` | Three expected failures pass, with the same seeds and limits. |
| `UpgradeDriver` | Follows the new rule, and is stricter: malicious hosts claim to have switched. |
| `AttackCheck` | Stricter: a fork must stay undetected while its sides are separated. |
| `LostBranchRunTest` | The same assertions. The wipe waits for both branches, which the test assumed. **Weaker on a slow machine:** after a wait past 8 s, the recovery runs without load. |
| `BacklogPhaseTest`, `CatchUpTest` | As exact, for changed limits: three times the outage, and ten answers a second with four seats. |
| `ProposalCodecTest` | The same 27 codes. |
| `FinalAudit`, `ReceiptAudit`, `BlockedSeats` | A move. No condition changed. |
| `GenesisCeremonyTest`, `ShutdownDrainTest` | As strict. The first follows a new message. The second blocks all three peers instead of the leader, with the same assertions. |
| `LoadGenerator` | **Weaker:** a shard waits while its client is full, where it used to fail. Latencies still count from the scheduled time. |
| The testbed's `lookup` | **Weaker:** it tries an unavailable replica ten times. It reports the retries, their time counts as latency, and a missing receipt still fails. |
| The promise check: `refusal_is_retryable`, and a replay's kept rejections | Two exemptions for the new controls: a revoked gateway's refusal, and `NOT_AUTHORIZED` or `LIMIT_EXCEEDED` in a replay. Those are compared with the displaced outcome only if a client received it, as `INSUFFICIENT_FUNDS` was. All else is stricter. |

The reviewer also read the changes to the feed, the lookups by id, statements, batch references, the replay, the upgrade's quorum, the reserved codes, the ISO 20022 reader and the checks in parts, and found no wrong answer. Existing tests caught all eight planted faults:

| Fault | Caught by |
|---|---|
| A displaced duplicate, or the heights up to a horizon, is not looked up | `PaymentPropertyTest` |
| The read-ahead omits the winner's ids, or its references | `ReplayCopyTest` |
| A prepared run is started, or extended, by a block of another branch | `PaymentIndexerTest` |
| `completeHeight` is the delivered height, or an audit ignores a difference | `FeedFailoverTest` |

Random runs never fill a replay block, so they do not reach the read-ahead. A build with 4 entries in a replay block, and with every second batch checked in three parts, passed 2,000 simulator seeds.
It also passed 20,000 cases of `PaymentPropertyTest` with the read-ahead on a second thread.

## The check for an early freeze allows for clock error (`e5c68862`)

Justified: on 31 machines the first honest replica logged its freeze 29 ms before the scheduled heal of a 600 s fork and all 17 froze within 230 ms of the heal, which is consistent with clock error (inferred, not measured) and within the 100 ms margin that the other conflict checks already use. By code review, without a test run, `AttackCheck` and `RecoveryFigures` still detect any frozen sample of an honest replica more than 100 ms before the heal, so only a detection in the last 100 ms of the separation is newly accepted.

## Races in tests

[The bug's file](bugs/tests-read-a-lagging-replica.md) has the causes. No limit, workload or seed changed.

| Test | Change |
|---|---|
| `SubmitStreamTest`, `Gateways`, `TestCluster`, `ForkedConsortium`, `GatewayServerTest` | Wait for a state that the unchanged assertions assume. |
| `AdminSequenceTest` | Waits for a checkpoint where it slept for a second. |
| `StagedUpgradeTest` | Reserves its JMX port, where it probed and released one. |
| `BankFaultTest` | Prints the log of an instance that has exited. |
| `FeedConnectionTest` | **Stricter:** the first batch after the exclusion must come from a seated replica. Before, a stream had to open at one within 100 batches. |
| `HttpGatewayTest` | Expects the current text of the refusal of a non-ASCII identifier. |
| `RetentionTest` of the commands | A lookup now ignores a forgotten original that one replica serves, so that return is refused with exit code 1. The former assertions hold if all replicas serve it, and the test has both cases. Neither pays. |
| `JournalImportTest` | Before the import, the repeat of an old order now gets its old receipt, where it was refused. The test expects the refusal for a new key, and an unchanged balance after both. |


## `conflict_refuses_writes` and an origin that is still in the replay

The check failed a transfer whose block had any receipt while the transfer's origin reported a freeze. That is correct behavior in one case. A replica takes the new epoch's first batch once it has derived the replay, and faster replicas can save that batch while it still commits the replay. The check now passes such a receipt only if the origin's next sample is in the replay that begins the block's epoch, and below the block's height. It still fails if the origin is in the closing epoch, reports `CONFLICT`, has been `ACTIVE` in the block's epoch, or has reached the block. `PromiseCheckerTest` plants the first and the last of these in a real record, and `StatusTimelineTest` has the boundaries.

## `ClientEpochChangeTest` deletes the payment indexes

It set and cleared a flag. It now deletes the keys and later resumes the builders, with the same assertions.

`NameResolutionTest` failed once the search for lost keys began with a refresh of the epochs, which runs on the workers that the test blocks. Its transfer now has a reference, so it needs no search. The blocked pool, the connection and the assertion are unchanged.

## An independent review of the latest changes

- `FeedRaceTest` is partly weaker. The replica at which a feed must stay is three times slower, where it was five, and the race against a near replica has an easier set-up. It has one new assertion and two new cases.
- `conflict_refuses_writes` is narrowly weaker. It and `AttackCheck` take a restarted process that first reports `RECOVERING` after epoch 0 for one that replays.
- `LostBranchRunTest` is stricter again, because `await-fork` delays the remaining load.

## An independent review of four more changes

A reviewer who wrote none of them compared each with release 0.4.0.

| Change | Verdict |
|---|---|
| `NameResolutionTest` | **Was narrower; corrected.** It had covered a new order without a reference, and its order had become an old one with a reference. It now has the former order, and a clock that stands at the creation time. It fails if the workers resolve the names. |
| `AttackCheckTest` | As strict. Its sample comes from a shared factory, with the same assertion. |
| `PromiseCheckerTest` | As strict in the report's text. Its new case for a replaying origin set no phase, and so pinned the weaker check. It now has the phase, and two cases that must fail. |
| `ReplayAudit`, for admin entries that were rejected as done | The cause is real, and no transfer or rotation is exempt. **The exemption was wider than the rule,** since it also covered replays before version 5. The review limited it. No scripted run had reached it; `ControlsAcrossForkTest.appliesARepeatedAdminEntryWhoseFirstAttemptLostItsNumber` does, and fails without it. |
| `conflict_refuses_writes`, `AttackCheck` | **Were weaker; [corrected](bugs/checks-that-could-not-fail.md#the-testbed).** |

The same reviewer changed [two tests that depended on timing](bugs/two-tests-depended-on-timing.md).

## The feed's tests

- `FeedRaceTest` has its former loads again. The three short catch-ups run for the whole 10 s of that rule, and the replica at which a feed must stay is five times slower. A new case keeps a feed there for 20 s if it gains on the log. The race against a near replica has both set-ups.
- `EventFeedTest`: a feed now [waits for a second replica](reversal-confirmation.md) at a reversal without `current`. Three tests therefore have an honest one, and `FeedRelayTest` has one that answers. The two former expected failures assert that the feed throws while only the faulty replica answers, and that it never reports `REVERTED`, where they checked only the last disposition.
- `GatewayServerTest` [no longer assumes a fast restart](bugs/feed-test-assumed-a-fast-restart.md).
