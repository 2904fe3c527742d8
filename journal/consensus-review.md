# A second reading of the new consensus rules

## Problem

The leader rules, closed epochs, per-block finality and the sync code were rewritten together, and had no independent test. We read them as an attacker would, and
scripted the suspicions that reading did not refute. We found no false blame, lost final block or lost evidence. The faults are in liveness, work and time. Several share one cause:
**the leader now stays, so what cost one view before lasts for good.**

## Faults

Each test failed before its fix.

| Attack | Effect | Fix | Test |
|---|---|---|---|
| A leader collects the timeout certificate of view `v` and a certificate for the last block of `v + n`, and releases them in that order. | It takes the lead back with new waits. Nothing limited that to once, and each round counts two failures toward the backoff. | No replica signs both, so the quorums cannot both exist. | `LastBlockTest` |
| Decoy batches, each with one honest holder, fill the leader's quota for an origin. | A batch that is due at the voters cannot be stored, and the honest leader is removed. | Acknowledge without holding, and give due batches their own quota. | `DueBatchTest` |
| One honest acknowledgement arrives 128 to 256 blocks after the commit, as after a reconnection. | With the faulty ones the batch becomes due again while no block may repeat it, so honest leaders time out. | A batch of the latest 256 blocks is neither fetched for its acknowledgements nor acknowledged. | `DueBatchTest` |
| The previous leader keeps proposing unknown digests for its old view. | They fill the fetcher, and the next leader cannot fetch a withheld batch. | A bound for each leader. | `DueBatchTest` |
| Four such proposals, while most origins' batches arrive 120 ms late. | The leader takes itself for backlogged, and fetches one batch at a time, the unknown ones first. | The limit spares a batch that is twice as late as those of most origins. | `DueBatchTest` |
| A leader marks every block as a checkpoint. | Each state is dropped before its certificate arrives: no checkpoint, and so no snapshot and no current stale reads. | Replicas keep the first checkpoint in each second of block time. | `CheckpointFloodTest` |
| More than `f` seats report a clock far ahead. | Every later block and receipt keeps that date, also after their exclusion. | An epoch's first block has no bound from its parent. | `BlockTimeTest` |
| Any peer sends statuses or timeouts with forged votes of the receiver. | Up to 32 signature checks for each of 10,000 messages a second, with no rejection. | They are charged to the certificate budget, as is all possible evidence. | `PeerBudgetTest` |
| A seat signs many statements twice. | One check for every two messages, with no rejection. | The same. A second signature of an attestation is ignored. | `PeerBudgetTest` |
| The nearest peer answers three old pings just after the peers were sorted. | One seat raises Δ until the next ping, and ten can take turns. | Sort when Δ is computed. | `RoundTripTest` |
| A leader keeps waits between two and three raised units. | It keeps the backoff and the lead, and the status shows nothing. | The status uses Δ without the backoff. | `LeaderChangeTest` |

## Options that we rejected

- **Last block:** let the old leader return, and time it out at once. That costs one more leader change for each faulty leader. The chosen rule costs one only if the crashed
  replicas and those that timed out alone exceed `f`.
- **Decoys:** a larger quota would have to hold what 21 honest replicas hold, 336 MB for each faulty origin. Evicting batches that are not due fails when two replicas are filled with
  different due ones. The price of our choice: a due batch of an overflowing origin may have one real holder, which a leader reaches in up to 400 ms instead of 160.
- **Checkpoints:** a voting rule on block time would leave only every 256th block while time stands still. A rule on heights fails because a leader can rush empty blocks.

## Refuted

By reading, unless a test is named.

| Suspicion | Why not |
|---|---|
| A rejoin adopts a lock in a view that the lost state had entered. | A quorum of others shares 11 seats with the signers of any view entry, and timeouts are signed only in entered views. |
| An upgrade lets a replica vote twice in a view. | A stored entry proves a higher view under the new rules than under the old. |
| A closed epoch's certificate stores a block that voters then trust. | Headers of later epochs are dropped, and a stored block is validated unless this epoch's certificate covers it. |
| A leader passes a future time through a stored parent. | A main-chain block of the current epoch is stored only after the time check, or under a certificate. |
| A certificate without a state root is taken as a checkpoint. | It is routed by its digest, and no manifest has a zero root. |
| A final block is missing from a decision. | Each confirmer has stored that attestation or a higher one, and signs none after its report. |
| Observers crowd out the seats as sources of blocks. | A bank can connect only two. |
| A mutated message stops a replica. | None did in `MessageMutationTest`, which asserts that every type was delivered. |

Our first scripts for the decoys, the backlog and the slow leader passed on the faulty code. In the first, the faulty origin's unmodified replica served the batch.

## Tests that had lost their strictness

- The test of a proposal that waits for its batches never stalled: the height rose from 11 to 173 during the supposed stall. It now asserts the stall, and the commit in the same view.
- The late certificate was completed in one view instead of five. It now is in four, by two leaders.
- The misbehavior modes could run under a malicious leader only. They now also run under an honest one.
- The cap on an epoch change's timeout was checked against twice its value.
- A backup was no longer restored without the signer state.
- One message type had no pinned code.

## What remains

- [The guarantees](../docs/guarantees.md#limits) list what a leader inside its deadline can still do, and the untested floods.
- A replica that falls 64 blocks behind restarts its waits. A leader that pushed 11 honest replicas that far in every deadline would never be timed out. We built no such schedule.
- Of these attacks, random runs have only the decoys. Seeds 1 to 400 passed after the fixes, as did 68 seeds of mutated messages.
- The changed backlog rule was measured only in the simulator.
