# Payment ids in the core

**Problem.** A vote now depends on an index that is on disk, is outside the state root, and can be missing. The core must not wait for it, and a fork must not mix the replay rules of two versions.
These choices come from reasoning and tests. None was measured against its alternative.

## Lookups

A lookup runs in the task that checks the batch's signatures, so it adds no thread hop. A replica's own batches take that task too, although the gateway has looked them up:
its answer could predate a rollback, and the repeat costs one origin's share. `LookupRefresher` repeats a void or missing answer when a block needs it.

A replay block still reads the index on the thread that derives it, as it reads its displaced blocks. The preview does that in the background for the first 48.

A hit weighs 8 entries: a guess of 80 µs for a disk read against 10 µs for a signature. It is known only after the check, so it delays the origin's next batch.

## Following without an index

| Option | Why not |
|---|---|
| Execute each proposal by its outcomes, and only withhold the vote | The executor's head would have unvalidated blocks. Once the index is complete, a vote for their child would cover them. |
| Store each proposal on arrival | A faulty leader could fill the disk with blocks that no window limits. |
| Download each certified block | It doubles the traffic, and a download waits 250 ms, which delays finality if that needs this replica. |

So the proposal waits in memory, and is stored when its prepare certificate arrives. `PaymentIndexTest` finalizes a block that way with all downloads dropped.

## The version of a replay

The ledger could derive the version from the winner. But the preview plans a replay before it has executed the winner, and audits and both verifiers would each need the rule.
The decision's header already selected the rules of versions 1 to 3, so voters recompute its flag instead.

The attested header's own flag is not enough, in two cases. A replay block of version 3 can extend an upgrade block that is in the epoch's start.
And a new chain can fork at the genesis block, which has no flag, with entries of version 4 on both sides. `UpgradeTest` and `PaymentIndexTest` have these.

## Writes after a lost quorum

Resending proposals and votes on each new connection would repair one loss at a time, and a restarted replica has none to resend.
Instead the return of a quorum starts the leader's deadline, once. That costs 1.5 s and a view change, where the view limit cost up to 13 s. On four real replicas the first receipt came after 2.3 and 2.4 s, instead of 7.4 and 7.3 s.
An unconditional deadline for empty blocks would rotate leaders and raise the backoff during every stall that a new leader cannot end.
