# Checks that missed the faults they were for

**Found by** a model-written review of release 0.4.0, and by independent tests that found bugs which these checks had passed.

## The simulator

| Gap | Change | Planted fault, and what reports it |
|---|---|---|
| `shareWork` did nothing. | The work runs at once, between later events, both or never. A separate generator decides, so no other choice of a seed moves. | `collectAhead` throws: `FullReplayBlockTest` |
| `prepareCommit` did nothing. | The disk indexes the prepared block at its commit. The node's `PreparedRuns` needs files and threads, and stays with `PaymentIndexerTest`. | The wrong block is prepared: `FullReplayBlockTest` |
| No run filled a replay block. | A scripted fork displaces 66,560 entries, of which the winner has half. | The read-ahead omits the winner's ids: the payee gets 25 instead of 15. |
| A flag restored a lost payment index. | The keys are deleted. A model of the node's builder indexes readable blocks, and the real replica must fetch damaged blocks, missing blocks or runs. | No replica has one block: `WRITES_RESUME`, in `LostPaymentIndexTest` |
| `REPLAY_COST_IS_BOUNDED` took the ids from the outcomes. | The audit decides them with a table of a few keys, and allows one lookup for each entry. The scripted fork also requires that no shared entry is read from a replica's index. | Each batch is looked up twice: the invariant. No preview runs: the scripted fork. |

Random seeds still fill no replay block. None of this found a bug in the product.

## The promise check

It missed an outdated lookup after an epoch change, because few runs had such a change, and a random lookup rarely asked for the newest payment in its short window. It missed feeds that stay unconfirmed, because its consumers were fast, and it waited for the feeds only after the load had ended. The faults `change_epoch` and `slow_feeds` are now part of every selected run. CI's run lists its own faults, and takes no longer.

| Run on four real replicas | Release 0.4.0 | Current code |
|---|---|---|
| `change_epoch` | 134 wrong answers among 370 absences, in all three changes | None among 394 |
| `slow_feeds` | 13 of 42 deadlines missed | None of 42, after a fork |

Each figure is from one run. Two attempts were too weak. With slow links and one open lookup for each replica, three epoch changes of 0.4.0 gave no wrong answer, so now one replica misses the last commits and the others have slow disks. With one deadline of three minutes, only the HTTP feeds failed: a slow library feed stood still for 90 s and then for 110 s, and passed.

A replayed transfer could have any `NOT_AUTHORIZED` or `LIMIT_EXCEEDED`, unless a client had seen its displaced outcome. Now an admin must have sent a limit for that gateway which can give the outcome. `FindingsTest` plants both.

## The core's own tests

Four disabled methods had passed the tests of `consensus`. Each now fails a case of `ReplicaTest`.

| Disabled method | Case | Why the earlier cases missed it |
|---|---|---|
| `ForkDetector.examineCertificate` | `provesACertificateThatConflictsOnlyWithItsStoredChain` | The monitor still had the votes. Without them the replica freezes all the same, so the case requires the proof. |
| `VoteMonitor.observeCertificate` | `provesAVoteThatContradictsASignatureInACertificate` | Both sides of the contradiction were certificates, or both were loose votes. |
| `Gossip.runTimers` | `detectsAForkFromThePeriodicStatusesAlone` | Other messages carry the same certificates. |
| `BlockFetcher.runTimers` | `fetchesTheBlocksThatItMissedAlthoughItsFirstRequestsAreLost` | That unchanged case fails now. We did not look for the change that removed the other path. |

## The testbed

- **A restarted process** that first reported `RECOVERING` after epoch 0 counted as replaying, even if it was deciding the next epoch. That could hide an early freeze, and a write during a conflict. A status sample now has the recovery's phase, and only `REPLAYING` excuses a receipt. `StatusTimelineTest` and `PromiseCheckerTest` plant the other phases. The checker no longer reads the samples of earlier runs.
- **A power loss** can leave zeros in an unsynced file. The readers of status samples and JSON lines now skip them (`PowerLossTest`), and `cluster.json` is synced. No real power loss was tried.
- **A trace's busy bank** was in one load process if the shard count equalled the bank count. A bank with over 10,000 rows in some second is now spread like a hot bank (`WorkloadTest`).
- **`LostBranchRunTest`** recovered without load if its fork was slow. `await-fork` now delays the remaining transfers with the remaining events (`EventPlayerTest`).
- **A skipped test** passed CI. `scripts/test` now fails in CI on any skip, in Java or TypeScript.
