# The incident bundle

## Problem

An auditor with only the genesis file must recompute the proofs, the choice of history, every disposition and each bank's net change. A long fork at peak load
displaces about 20 million entries (2.4 GB), and the same figures are shown by a replica that has just recovered and is clearing its backlog.

## Decisions

Only the chosen option was built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What proves a disposition | Both branches as whole blocks, from the fork to the first block after the replay. | A reversal proof for each entry: two Merkle paths are several times the entry's 121 bytes, and nothing shows that the list is complete. |
| How the verifier finds an entry | It loads the blocks into a scratch chain store and runs the replica's own analysis on its index. | A hash table of identities: at least 16 bytes for each of 40 million entries, and a second implementation. |
| Whether to execute the replay again | No. `log verify` does that from the genesis. | It needs the state at the fork. A replica keeps two snapshots, so an export could work today and fail an hour later. |
| Where currencies come from | A whole certified checkpoint, about 8 bytes for each account. It also makes the conservation check real: net changes of transfers sum to zero almost by construction. | The genesis alone misses accounts opened later. Account proofs leak the same pages and give no totals. |
| Old blocks that reports cite | One header with a history path. | Starting the bundle at the oldest cited block: one lagging or malicious reporter would put the whole history into it. |
| As of when | The first block after the replay. | The current tip: a resubmitted entry would change the counts, and two replicas would disagree. |
| Where the export runs | In the command's process, on the data directory. | In the operator API: it has no authentication, and the bundle has every bank's transfers. |
| When a replica computes its summary | At the first request after the replay, on one thread; it stops if another epoch change begins. | During the replay, which is the critical path. |
| The timeline | Unsigned, and `verify` says so. | Signing it with the transport key: an export from a backup has no key, and a signature would not make the clock right. |

## Measurements

The machine had 32 cores and a load average of 90 to 160, and these ran at the lowest priority, so wall times are upper bounds.

| Case | Result |
|---|---|
| `IncidentBenchmark`, 20,000,000 displaced entries, 1% reverted, `-Xmx256m` | 121.6, 170.7 and 117.0 s. Generating the 4.7 GB store and all three runs took 168 s of CPU together. |
| 31 replicas, a fork of 35 s by 14, 3,602 displaced entries | A bundle of 2.8 MB, verified in 3.6 s. Two replicas from opposite sides gave the same counts. |
| The same run against the testbed's checker, which counts the receipts that gateways held | Replayed 1,777 and reverted 42 in both. Kept 1,783 against 1,711. |
| `log verify`, 600,714 entries | 40 s of CPU, with the library's signature verifier. |

The benchmark replays in order, so nearly every lookup hits the previous block. A fork whose kept entries are scattered over more than 262,144 entries of the winner would miss the
block cache; that was not measured, and neither was the export or the verification of a bundle of gigabytes.

## Wrong guesses

- **"Displaced" is not "acted on".** In a hidden-certificate run the bundle had 657 displaced entries and 122 reversals, while gateways held one receipt of that block. Both are right: the
  certificate makes a receipt for every entry, delivered or not. The audit guide now tells banks to match the rows against the receipts that they used.
- The timeline lost its rollback event, because a replica can undo its blocks before it announces the head with the decision. The event now waits for that head.
- A tampering test removed the anchors and expected a failure. The bundle was still valid: with an attested block above the fork, the choice never reads the epoch's starting block.
- The console first showed minor units next to the currency code. "−2,148 USD" reads as dollars, so it now applies the ISO 4217 exponent.
