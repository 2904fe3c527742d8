# How the testbed measures

## Problem

A run must show that the promises held, on one machine or on a thousand, and must not be able to pass
by doing nothing.

## Decisions

**Every process derives its faults from the scenario and one start time.** A central controller would
need a channel to every machine, and its delay would enter the figures. Instead each host and each load
shard plays the same events on its own links. A replica gets its link conditions on standard input, and
exits when that closes, which also covers a parent that is killed. A stopped process cannot notice, so
a shell holds each pause and ends it when its own input closes.

**Loss is a stall, not a drop.** Both transports are streams, so a lost packet adds a round trip and
holds back what follows. The model has no congestion window; that needs real links.

**The checker reads files only.** Gateway records, status samples and exported histories merge by
copying. Replicas are compared by block id, and one replica's entries are replayed on a plain array.
The tests run one real fork and then plant one fault at a time in its records.

**A generated history cancels in pairs.** Each transfer is followed by its reverse, so the checker
starts from the opening balances and need not read that history.

## What was wrong at first

- **The load generator exposed the fork.** All gateways of a process shared one cache of verified
  blocks, keyed by header. For a block below the fork, a gateway of one side could get the certificate
  of a descendant on the other side, and its routine cross-check would carry that across. In one
  demo run, 8 replicas froze 3 s after the fork and 22 s before the heal, and no transfer was replayed.
  The cause is inferred from the proof and the cache's key; the run was not repeatable. Each side now has its own
  client runtime, and `detected_early` in the report shows such a run.
- **A same-view fork need not yield an equivocation proof.** The first check required one, and failed
  a real attack: replicas compare their highest certificates, which are views apart by then, and find a
  lock violation. The check now looks for one view with a block on both branches.
- **The first full-size run collapsed.** See [baseline.md](baseline.md).

## Small machines

The optimizing compiler costs each replica about 20 s of CPU, so with two or more replicas for each
core they use only C1. Under C1 the fixed-key verifier took 85 µs and the library 59 µs, on a loaded
machine. `timing_scale` 16 gives 2.5 blocks a second.

Pinned to 2 cores of a busy machine, with the heaps that 24 GiB allows, the demo passed in 5 min 38 s,
of which about 2 min 20 s went to starting 31 JVMs and their connections. The highest resident size was
276 MB. A class-data archive might shorten the start; it was not measured.

## The checker's cost

For 11 million synthetic transfers and 10 million accounts, the gateway records took 268 MiB and the
exported entries 167 MiB. `check` took 33 s at a load average of 115, and has not been timed on an idle
machine. It reads the records three times, and most samples were in those passes and their table lookups.

## The emulation and the checks in detail

The manual summarizes these rules of 0.4.0.

- At a `fork` the malicious replicas stop voting, agree on the first view of the fork over their own links, and only then
  separate the sides. That takes a few round trips, so a slow machine delays the fork but does not prevent it.
- A packet between replicas takes half the profile's round trip, plus or minus the jitter, or is lost. Up to 12 datagrams that are sent together arrive with the last of them. A limited uplink queues 100 ms.
  On TCP, a lost packet arrives one round trip later and halves the window. A partition drops packets, so messages arrive late if it ends before the connection times out.
  A one-way partition discards messages instead. TLS handshakes are not delayed.
- Gateway links have the profile's delays, and a loss adds one round trip. They have no window or bandwidth limit. A feed has only the cuts.

| Check | Fails if |
|---|---|
| `saved_transfer_is_never_reverted` | A receipt's block holds another outcome, or is not in the history although it was final or at most `f` replicas were malicious; or, with at most 14 of 31 seats malicious, fresh or without their signer state, neither the winner nor a replay block has a displaced transfer. |
| `reversal_has_proof` | A saved outcome changed, and its gateway verified no proof against more than `f` seats of the displaced block's epoch, all of them malicious; a gateway ends with only a displaced receipt; or, although checkpoints have resumed, a receipt of a closed epoch is neither final nor proven displaced. |
| `exclusion_has_proof` | An honest replica's status, evidence or epoch records name an honest replica, or one without a valid proof. |
| `conflict_refuses_writes` | No honest replica reported a fork; or one is writable in an epoch after a conflict in it or with proof against more than `f` members, or batched a transfer that was sent while it was frozen. |
| `conflict_reads_are_stale` | A read during a conflict is not marked stale or not from the replica's certified checkpoint, is older than the checkpoint that all other replicas have, or differs from the replayed account at a checkpoint; or a read during a replay is not stale. |
| `history_is_identical` | A running honest replica has a gap, another block id or epoch record, or lacks the last transfer. |
| `ledger_is_correct` | An executed transfer was never sent, executed twice, or has another outcome than the replay; or a read has another balance. |
| `order_has_one_result` | The final result of a repeat or a cancel differs from the history, or never comes; a submission fails with a conflict; or an honest replica's lookup misses an executed order. |
| `feed_matches_history` | A bank's feed of saved or of final events, less its reversals, differs from the bank's applied transfers, by a count and a digest for each block; a feed ends without a block whose first receipt is over 2 s old; no block after an epoch change reached it within 2 s, although the load lasted 30 s more; or the final feed lacks a reversal. |
| `refusals_are_retryable` | An honest replica's refusal is not retryable. |
| `stall_is_visible` | An honest replica is `ACTIVE` after 15 s without a commit. |
| `every_transfer_is_saved` | A transfer is pending after the drain. |
| `honest_replicas_recover` | A running honest replica does not sign, accept writes and hold the whole history; one crashed; or a fork's culprits keep their seats. |
| `audit_passes` | A running honest replica still lacks signatures; or, on one replica's data, `log verify` fails or skips a signature, or an incident's bundle cannot be exported or verified. |
| `attacks_happened` | A fork gave the gateways no conflicting receipts or was of another mode, a hidden certificate was proven before `reveal`, or a misbehavior touched no message. |
| `records_are_complete` | A shard of a load has no record file, or a replica has no status sample. |

Replicas are compared by block id, and one replica's entries are replayed. Reads are sampled, 40 a
second. The first gateway of each bank reads its feed of saved events. With events, one honest bank, and one on each side of a fork, also reads its final feed.
The feeds of a malicious replica that keeps its seat, and of a stopped one, are not checked. Checks of a conflict allow 100 ms of clock error.

The bounds apply to each epoch, with the machines that have its seats and the disks lost while it is open. Only where a recovery may miss a branch, a gateway may cancel a displaced rejection.
If a whole side of a fork loses its data, `run` gives the banks that the status names fresh seats after the last event, as the runbook says. That side's feed of saved events must withdraw the lost branch and continue. Its final feed must have the reversals of every block that a replica has listed. The balances that this side served from the lost branch are not checked.
Beyond the bound for finality, a final receipt is checked like a saved one. If that epoch has two successors, every honest replica must have stopped, and only the checks that need no common history remain:
exclusions, culprits, refusals, the `stale` mark, gaps, and the outcomes of one replica's chain.

## The phases of a transfer

A latency does not say what it waited for. The core now reports each block's steps to its listener, and a test replica writes one line for each committed block.

| Option | Verdict |
|---|---|
| A histogram for each phase on each replica | Rejected. A transfer's phases lie on three machines, and separate percentiles do not show which phase made the slowest transfers slow. |
| Flight recorder events | Rejected. Every replica would need a recording, and the checker another reader. |
| **One random transfer of each batch, weighted by the batch's size and joined with its gateway's record** | Chosen. In one run the samples had a p50 and p99 of 690 and 1,172 ms, and all transfers 689 and 1,171. |

The phases between machines include their clocks' errors, but always sum to the latency. A voter's table omits the blocks for which it did not vote: at first their backlog appeared as a sync of up to 34 s.
