# Five limits compared with the promises

A review asked whether these [limits](../docs/guarantees.md#limits) break a promise. The verdicts are by argument. A sixth limit was [a bug](defects-retired-keys.md#a-quorum-refuted-a-real-checkpoint).

## A copy without its funding credit

The winner has a saved rejection of the transfer, and the displaced branch has a saved application of the same number. One history holds only one of them, so every recovery reverts a saved result.
The rejection stays because [it can be final, and its sender may have paid again](replay-of-honest-transfers.md#a-copy-that-the-winner-rejected).
The winner's replicas cannot tell the copy from an ordinary transfer without funds, so only a ledger that saves no such rejection avoids it. It takes more than `f` faulty seats, and the reversal has the proof of promise 2.

## A second claim or a gap abort

It takes a fork, and the reversal has its proof, so promises 1 and 2 hold. If both branches paid one order, or used one number, one entry must be reverted.
The replay also reverts the claim's other transfers, which discards honest work. [An attempt to keep them](paying-once-in-the-client.md) paid an order twice, and a safe fix is not shown to be impossible. So this is a known issue.

A late transfer must not execute as a new entry. One without a key cannot be matched with the other journal's orders, so sending it again could pay twice.

## A feed has no proof of completeness

Promise 5 is about honest replicas, and the feed's promise requires that the bank's own one is honest. That replica [checks what others supplied](event-feed.md#removing-repeats), so no promise is broken.
A proof is possible, but needs a commitment to each bank's events in every header.

## A feed after a lost branch

No honest replica has the branch's entries, so no protocol can list them for a bank that never received them. A final feed delivered none of them, so its books equal the ledger without a reversal.

After a restart, only the program has the saved events that it booked. `LostBranchException` gives it the height above which to withdraw them, and a cursor.
[Continuing silently would credit a transfer twice, and a cursor with all those receipts has no bound](defects-missing-branches.md#a-reversal-that-nobody-can-prove).

## Lost signatures of the other branch

These are the gateways' signatures of entries. Proofs against replicas consist of certificates, and receipts, reversal proofs and the replay need only [the content](../docs/protocol.md#content-only-blocks), which the results root authenticates.
So no transfer, outcome or proof is lost, and no promise is broken. It also takes the loss of every honest holder's disk before the backfill.
Fetching whole blocks before writes resume would avoid it, at about four times the bytes.

## The tests of each promise

As of 0.4.0. Lowercase names are checks of the testbed, uppercase names are invariants of the simulator, and the files are in `scenarios/`.

| Promise | Tests |
|---|---|
| 1. A saved transfer is never reverted | `saved_transfer_is_never_reverted` in `ten-liars.json`, `no-blame.json`, `leader-faults.json` and `lying-neighbors.json`; `SAVED_TRANSFER_IS_NEVER_REVERTED` |
| 2. Every reversal comes with proof against at least 11 | `reversal_has_proof` in `fork.json`, `fork-cross-view.json`, `fork-hidden.json`, `fork-accomplices.json`, `fork-seventeen.json`, `fork-twice.json`, `fork-crashes.json` and `fork-partitions.json`; `REVERSAL_HAS_PROOF` |
| 3. No replica is excluded without signed proof of its own misbehavior | `exclusion_has_proof` in every scenario, above all `no-blame.json`, `ten-liars.json` (forged evidence), `fourteen-silent.json` and `fork-lost-signer.json`; `NO_EXCLUSION_WITHOUT_PROOF` and `HONEST_SIGNATURES_ARE_NOT_EVIDENCE`; `SignerAccountabilityTest` |
| 4. During a conflict, writes are refused and reads are stale | `conflict_refuses_writes` and `conflict_reads_are_stale` in every fork scenario; `CONFLICT_REFUSES_WRITES`; `GatewayRecoveryTest`, `StaleCheckpointTest` |
| 5. After a recovery, all honest replicas expose one identical, gap-free history | `history_is_identical` and `honest_replicas_recover` in every scenario; `HISTORY_IS_IDENTICAL_AND_GAP_FREE` and `EPOCH_HAS_ONE_SUCCESSOR` |
| An idempotency key executes once, and a reference is paid once, whichever of the bank's hosts and gateways repeat it. | `ledger_is_correct`; `NOTHING_IS_PAID_TWICE`; `PaymentIdTest`, `RepeatedKeyTest`, `GatewayCrashTest`, `PaymentFileTest` |
| A key that is finally rejected or cancelled is never paid, and every host gets the same final result for a key. | `order_has_one_result`; `PAYER_GETS_THE_SURVIVING_OUTCOME`, `DISPLACED_FAILURE_IS_NOT_PAID`; `RandomFailoverTest` |
| The ledger forgets an id only after both the time and the count of its retention. | `RETENTION_HOLDS`; `HorizonTest`, `RetentionTest` |
| No command or submission reports an outcome that a recovery has displaced, or invites a second payment before it is final. | `CommandsAcrossForkTest`, `SurvivingOutcomeTest` |
| No transfer of a gateway executes after its revocation is final and the replay has ended. | `FINAL_REVOCATION_HOLDS`; `ReplayAuthorityTest` |
| A revocation, key change, suspension or gateway limit that is not final reverts no saved transfer in a replay. | `SAVED_ENTRY_KEEPS_ITS_AUTHORITY`; `ReplayAuthorityTest` |
| An order of an order table is paid at most once, and each outcome and event is booked once, however many hosts run. | `OrderRelayTest`, `FeedRelayTest`, `CoreBankingServiceTest`, `BankFaultTest` |
| No transfer executes beyond its gateway's limits, or while its bank is suspended. | `CONTROLS_HOLD`; `GatewayLimitTest`, `ConsortiumDecisionTest` |
| No transfer executes after its deadline. | `DEADLINE_HOLDS`; `DeadlineTest` |
| No suspension or reset of an admin key takes a seat. | `RESET_TAKES_NO_SEAT`; `MemberControlsTest` |
| Every submitted transfer gets a receipt. | `every_transfer_is_saved`; `GatewayClientTest` |
| A bank's event feed, less its reversals, is exactly its applied transfers. | `feed_matches_history`; `FeedRecoveryTest`, `EventFeedTest`; `BOOKS_EQUAL_THE_LEDGER` |
| A balance that is read without a proof includes every transfer that was saved before the call, or is marked stale. | `CatchUpReadTest`, `ReadIndexTest`, `ConfirmedReadTest` |
| While saved transfers do not become final, the replica and its gateways say so. | `BlockFinalityTest`; `FINALITY_RESUMES` |
| A replica that commits nothing for 35 times `timeout_unit_ms`, 10.5 s by default, says so, and accuses nobody. | `stall_is_visible` in `fourteen-silent.json` |
| A replica with an old or empty disk catches up before it votes. | `no-blame.json`; `RestartTest`, `SyncTest` |
| A flood of evidence does not hold up a recovery. | `fork-flood.json` against `fork-silent.json` |
| Overload gets retryable refusals, in bounded memory. | `refusals_are_retryable` in `overload.json`, `OverloadTest` |
| A full disk stops signing visibly, and needs only free space. | `ChainStoreFaultTest`, `NodeTest` |

Two limits have a test that shows them: `ContinuedCulpritTest` for a proof that arrives after its key was changed, and `WithheldCertificateTest` for withheld commit certificates.

## The delays that faulty seats can cause

The guarantees summarize these bounds of 0.4.0.

- After an outage, a leader that stays inside the deadline can keep the timeouts raised, up to 16 times, for 50 of those units.
- It can propose empty blocks as fast as a quorum votes, which slower replicas may not follow. It can mark a checkpoint only every 11.5 s, and gains up to 40 s more by holding back its block time or its blocks.
- It can delay a replica that lacks a link to another correct one by a further 1.5 s.
- A peer that acknowledges packets that it did not get receives its requested data at the rate of every other bank. That rate falls only once half of the links have a queue.
- A holder that answers slowly can delay each request of the backfill up to the request timeout. A recovery asks a second holder after about Δ, so there it takes two of them.
- A bank can delay a block by having the tables of 256 new keys built.
