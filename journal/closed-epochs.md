# What a replica believes from a closed epoch

## Problem

Reviews of commit `f7d76ed` found six faults that 160,000 random seeds had passed. The simulator never signed for a closed epoch,
lost no disk above the fault bound, and did not require checkpoints to resume.

| Fault | Cause |
|---|---|
| An unsigned transfer became final. | Voters trusted every stored block, and a closed epoch's certificate made them store its invented ancestors. |
| One forged checkpoint stopped all replicas. | A `CONFIRM` certificate of any epoch raised the highest checkpoint. |
| 18 faulty replicas and one lost data directory finalized two branches. | Only the data directory recorded what a replica had attested. |
| Two conflicting receipts proved 4 keys, not 11. | Certificates were compared only with the replica's own chain, and a frozen chain does not grow. |
| A replica replaced a committed block without a sign. | A snapshot and a corrupt block both dropped its commit certificate. |
| The losing side of a fork followed no checkpoint. | The candidates of its displaced blocks outranked each new one. |

Listing every value that a past committee controls gave three more. A vote under a replica's *retired* key made it report a clone and stop
signing. A closed epoch's prepare certificates had no verification budget. Its commit certificate could mark a current block as displaced.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Which stored blocks are valid? | A set of validated ids: a restart loses it. Only refusing to fetch later epochs: a replica that is behind does not know that its epoch is closed. | Validate again whatever no prepare certificate of the epoch covers, and also fetch no block of a later epoch. A stored block has its batches, so this needs no state. |
| Which closed checkpoints count? | None: an empty replica could not take a snapshot in an epoch that has no checkpoint yet. Those that `f + 1` seats name: 14 can be faulty. | A root computed here, or one that `q` seats name. |
| Where are the epoch records kept? | In the signer state, which is rewritten for every vote. | A file beside it. The signer state has only the hash of its epoch's decision. |
| What happens to data of the other successor? | Rolling it back, which destroys the evidence. | The node refuses the directory. |
| How are invented displaced blocks bounded? | By height: a real displaced branch can be of any length. | One budget of 8 GiB. Stolen keys can use it up, as they can fill the 256 late certificates. |

## Does the random simulator find them?

Each fix was removed in turn, and seeds were run from 1. With every fix, none of these runs fails. Any change of the code changes
the seeds, so the rate is the lasting figure.

| Fix removed | Runs | First failing seed | Failures | Invariant |
|---|---|---|---|---|
| Validation of stored blocks, and the epoch limit of fetches | default mix | 76 | 10 of 700 | `LEDGER_IS_CORRECT` |
| The rule for closed checkpoints | default mix | 13 | 1 of 700 | `FINALITY_RESUMES` |
| Ignoring a retired key's votes | default mix | 5 | 6 of 700 | `WRITES_RESUME` |
| Comparing open certificates | default mix | 41 | 4 of 700 | `CONFLICT_YIELDS_PROOF` |
| One chain of attestations | 7 replicas, 4 malicious | 21 | 3 of 300 | `CHECKPOINT_IS_NEVER_REVERTED` |
| Retaining commit certificates | 7 replicas, 4 malicious | 34 | 3 of 300 | `COMMIT_IS_KEPT_AS_EVIDENCE` |
| Dropping displaced candidates | 7 replicas, 4 malicious | 66 | 1 of 300 | `FINALITY_RESUMES` |

Repeated at commit `7c01644`, which makes every block final, the first failing seeds were 92, 97 and 55 in 400 runs of the default mix for the first,
second and fourth row (4, 2 and 4 failures). For the last three they were 16, 82 and 170 in 200 runs (6, 3 and 1).

About one run in 14 of the default mix has 7 replicas and 4 malicious ones.

## Wrong guesses

- The first retired-key attacker also signed with its own seated key. It was excluded within 60 ms, so the scripted test passed without the fix.
  The test now asserts that the epoch did not change, and that the proposal was rejected.
- Requiring only that checkpoints resume does not find the stale candidates: the chain passes the old height within the 180 s of the final audit.
  It takes a bound of 20 s and a fork in which one side stops for up to 50 s.
- Drawing the stopped side, the damage and the move independently found the lost attestations in 0 of 400 runs of that size. The attacker now
  chooses the side and the move to suit the damage.
- The final audit presents every receipt, which proves the fork anyway and hides a dropped certificate. That needed its own invariant.

## Not done

A snapshot without a checkpoint certificate would bound a restart while finality is stalled. But finality stalls in every fork, and a rollback
below the loaded snapshot starts again from the genesis. The limit is documented instead.

## The rules in detail

The manual summarizes these rules of 0.4.0.

| What a past committee or one peer supplies | What a replica does with it |
|---|---|
| A prepare or commit certificate | Extracts proofs, and records its blocks as displaced. It fetches no block of a later epoch for it, and only within a budget, of which each bank that presents a receipt has its own part. |
| A `CONFIRM` certificate of a displaced block | Marks that epoch's lists of changed payments as incomplete until a commit certificate covers the block. It sends one such certificate a second to all peers, outside its status, so that it vouches for no state root. |
| A block | Stores it. Before a vote it validates every ancestor that no certificate of the current epoch covers. |
| A checkpoint certificate or a manifest | Counts it only if it has computed that state root itself, or if `q` current seats gossip that checkpoint. It refuses stale reads for a higher one, unless its own block or state refutes it. If that has not happened within 2Δ, it computes that state again from its last checkpoint. |
| A vote under this replica's retired key | Ignores it. Only a key that has a seat can reveal a clone. |
| A proof | Keeps it. It removes only a seat that still has that key. |
| A second decision for an epoch | Stops signing and writing, across restarts, and passes it on. If its trust anchor closes that epoch, it raises an alarm and continues. |

So until an epoch has its own checkpoint, a replica with an empty disk that only `q - 1` other seats reach executes the whole log.
