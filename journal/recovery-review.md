# Review of content-only blocks, the overlap and the backlog

A recovery now moves results instead of whole blocks, executes ahead on copies of the ledger, and holds gateways' entries during the replay.
This is an independent reading of those changes from an attacker's side.

## Faults

| Fault | Who could use it | Fix | Test |
|---|---|---|---|
| A `BlockResponse` could carry a content-only block as batches. The results root does not cover entry epochs, but execution reads them, so the receiver skipped a certified entry, reported a divergence and stopped signing. With two of four honest replicas hit, the recovery never ended. | One holder | A content-only block is accepted only as rows, which have no field that the root does not cover. | `ForgedContentTest` |
| A block under a closed epoch's certificate was accepted content-only. Its signatures could be withheld, so the gap never closed, every backup was incomplete and the bundle export was refused. Or they could be supplied to the backfill, which has no budget: a block of skipped entries is under 1 KB as content and 8 MB whole. | A closed epoch's keys | Such a block is fetched and accepted only whole, unless a recovery's own download asked for it. | `RetiredKeyTest.storesABlockUnderAClosedEpochsCertificateOnlyWhole` |
| The backfill found late branches through a document that the host writes later, on another thread. A pass that began first found nothing and closed the gap. | Timing | The core gives the tip to the backfill itself. | `RetiredKeyTest.backfillsALateBranchWhoseCertificateTheHostHasNotStored` |
| A stored late certificate without blocks kept the gap open. [Another review](governance-review.md) fixed it first. | A closed epoch's keys | Such a branch does not count as missing. | `RetiredKeyTest.closesTheSignatureGapAlthoughALateCertificateHasNoBlock` |
| Any whole block with the replay flag and zero signatures was stored as rows, which keep no batch's epoch, origin or length. The stored block then differed from its header. | A closed epoch's keys | Rows are used only for the layout that a replay derives. | `CompactBlockTest.keepsTheBatchesOfAnyReplayBlock` |
| A replica could omit one entry without a timeout. Each change of its state restarted the wait, and any other receipt cleared the count of changes. The released client also restarts the wait. | One replica | Only the receipt of the lowest waiting number clears the count. | `FailoverTest.leavesAReplicaThatOmitsOneEntryAndRestartsItsTimeoutByStateChanges` |

For the second fault, two other fixes were considered. Charging a content-only block as the largest whole one would exhaust the budget after 1,000 honest blocks.
Leaving such branches out of the bundle would make it understate an incident. The chosen fix has a cost: a late branch that no peer holds whole is no longer copied.

## Suspicions that tests refuted

- **A second fork before the backfill.** With whole blocks of epoch 0 withheld from the first record on, 31 replicas recover from a second fork and pass the final audit (`ForkRecoveryTest`).
  The first version withheld them from the freeze on, and stalled. The likely cause is that the search for proofs asks for a few blocks in either form, and no holder's answer arrived. One honest holder ends that.
- **Damage or a crash at any step.** A temporary sweep hit the losing side every 25 ms for 1 s after it received the winner, and more sparsely to 1.75 s: a damaged or removed winning or displaced block,
  a restart of all honest replicas, and a pause followed by a second epoch change. Removing a block from a running replica's index failed 37 of 80 runs, because nothing then asks for it. That model was wrong:
  only a rebuild at a start removes a header. With the restart, and in all other cases, every run passed.

## Suspicions refuted by reading only

- Dropping skipped entries changes no outcome. The limits on new keys and their entries count skipped ones, but a lower count cannot skip an entry that was admitted.
- A replay flag on a proposal without a payload gains a leader nothing: both instances recompute the header.
- The replay's index is the same with the winner's state, without it, and with a hint from the displaced chain, since a hint only selects a block of the winner.
- A copy of the ledger is adopted only for an equal plan, and never while a step owns it.
- Justify certificates of content-only blocks are verified, so every proof can still be made. Manifests and bundles refuse such blocks.
- A lookup reports a number as unused only under a head that is not stale, and a freeze refuses all pending lookups. Held entries are bounded and pass the core's admission later.

## Replaced tests

- `PacemakerTest.fetchesTheBatchesOfAWaitingProposalAfterTheFirstAttemptsHaveFailed` is stricter than before: it asserts the stall, the same deadline, and that no view change helped.
- The testbed's `ReadProbe` dropped stale gateway reads in every state outside an epoch change, so a wrongly stale answer of an active or syncing replica went unchecked.
  It now drops them only in `NO_QUORUM` and `EXCLUDED`, the two states that mark the newest state as stale. A replay that stalls in `NO_QUORUM` is still not checked, since the answer does not tell the two apart.
- `ReplayCaseTest.fetchesABlockThatBecomesCorruptDuringTheReplay` now damages the block before the record, because the replay is derived at once. One of its two cases then no longer waited
  within the replay, so `fetchesADisplacedBlockThatARestartedReplayFindsDamaged` covers that path again. Damage between the replay's index and a later replay block is no longer covered in the simulator.
- `SyncTest` and `RecoveredCluster` only wait for the backfill first. `LedgerPropertyTest` compares the same content and outcomes, and also the new epoch and the zero signature.
- `SafetyMonitor` cannot check the signatures of a content-only block. Each honest voter commits that block whole and is checked, and the final audit checks the backfilled chain.
