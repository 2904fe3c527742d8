# A second reading of committee changes, replays and verifiers

An independent review of [the closing rules](closing-rules.md), [replay authority](replay-authority.md) and [the document verdicts](closed-epoch-documents.md) read them as an attacker would,
and then ran the documented remedies on real processes. The reading found three faults. The runs found four more, all in a procedure that the simulator had passed:
its operator submits documents directly, so it skips `member ready`, `proposal submit` and the client library.

## Faults

| Fault | Fix | Test |
|---|---|---|
| A coordinator could not alter a seat file, but could substitute one of its own machine. Only the optional `--seat` noticed. That machine could then frame the bank. | The proposal carries each seat's member statement, and every signer checks it. Requiring `--seat` would have broken the documented commands. | `SeatDocumentTest` |
| A bundle's verdict named the signers of a displaced branch even if only forged epoch records gave them their keys. | The same mark as for a receipt. | `ForgedAttributionTest`, for the sentence only |
| One bank could make the core thread verify a whole block: by a key change, or by exhausting its budget of checks on arrival. | See below. | `StaleSignatureTest` |
| A clean machine that heard of a lost branch waited for its blocks, and never reached the checkpoint that `member ready` requires. | After 10 s without a commit it follows the checkpoint. | `LostBranchTest` |
| The status counted seats that had frozen and then fallen silent, so its remedy was too small. | It counts only reachable ones. | `LostBranchTest` |
| `proposal submit` would refuse a waiver that names a fresh seat, because it asked the old address. | A seat also counts if most replicas reach it. | `TestbedCommandTest` |
| Gateways presented only their newest receipt. If that outranks the winner, a proof needs the lost branch: 704 reverted transfers had no proof, and nobody was named. | They also present the lowest that a replica reports as conflicting. The oldest did not do: it is usually below the fork. | `TestbedCommandTest` |

The same test showed that a late certificate of a lost branch kept a fresh seat's signature backfill open for good. Such a branch no longer counts as a gap.

## Signatures that a key change makes stale

| Option | Result |
|---|---|
| Verify in parallel from the core thread | The earlier state. The thread still waits, sends no heartbeat, and each of 256 rotations in a block wastes a window of 512. |
| Limit a key's entries for its first 256 blocks | Not built. It throttles an honest new gateway, and a batch can be older than that. |
| The leader passes over a stale batch | Not built. A bank that rotates in every block keeps an honest origin's batch stale, and the leader is blamed. |
| The block waits for the background threads | Chosen. The head does not move meanwhile, so one verification suffices. A voter counts the wait as its own time. |

That leaves keys of the block itself, which nobody can know earlier. A bank may send 256 entries under those. The first choice was 64, which also refused a chain of 256 rotations that the key limit allows.
The cost of the extra pass over each block's keys was not measured.

## Suspicions that did not hold

- Replicas derive different replays from the entry index and from a scan: a number that a segment rejected is unused at its fork, so both find the same block.
- A second epoch change during a replay uses revocations of the wrong state: a displaced branch that has new entries had finished the first replay.
- Valid reports or changes with permuted signatures occupy the core: each is charged to the sender's budget of certificates.
- Forged records restore the real admin key after seating a forged replica key: the verifier compares the key that signed the change.
- A rival record of an old epoch evicts the one that stops a client: only a later epoch replaces it.

A bank can take another bank's next admin key first, since a rotation proves no possession. It loses its own admin key by that, so it stays a limit.

## Replaced tests

The original tests of the governance and bundle faults that still compile were run unchanged, and pass, the latency test of costly entries too. Three replacements were less strict:

- `ExecutionCostTest` compared processor times. It now counts branches and copied array elements in instrumented copies of the classes: at most 460 for an entry.
- `SAVED_TRANSFER_IS_FOUND` exempted every entry of a bank that had rotated. It now exempts only the admin's, and those of a gateway that the replay did not register.
- `ForgedAttributionTest` also passed if the document was invalid for any reason.

## Lifetimes

`zinnia-testbed lifetime` generates 4 episodes, each a fork with readmissions or a replacement, with restarts, wipes, restores and replicas that sleep through an epoch.
The first two runs failed in the testbed: it looked up culprits in the genesis committee, and a ceremony on an overloaded machine ran into the next fork.
With both corrected, seeds 1 to 14 and 16 passed, with 7 replicas, on the commits of that hour. Seeds 3, 4, 7 and 8 had the earlier, tighter event times.
Events have fixed times, and the same three banks cause every fork. Forks during a ceremony or a replay are left to the simulator.
