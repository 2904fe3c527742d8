# Stalls under ten liars

**Problem.** `ten-liars.json` must not stop writes for more than 10 s. It had given 12.0, 5.8 and 17.0 s on a
starved machine.

**Method.** 31 replicas on three virtual machines with 8 cores each, one load shard on each, the emulated
reference WAN and 5,000 transfers a second. The machines were about 65% to 95% busy. A temporary build logged each view, each
timeout with its reason, and each block's delay from proposal to validation. The seed also sets the keys, and so the leader order.

## Causes

The simulator, which has no CPU cost and few batches, showed only the liars' own views failing: at most 4.7 s in 8 seeds
of `withhold-batches`. The real runs showed four more causes. Only the first two were in the phase that had been suspected.

1. **A committed block's batches were no longer served.** An honest leader proposes a batch that only it holds, the
   nearest quorum fetches it and commits, and later requests find nothing. Those voters fall back to fetching blocks;
   they validated proposals up to 3.4 s late. That the commit came first is inferred from the code and from their
   catching up in one step. A replica now serves its last 8 MiB of ordered batches.
2. **Honest leaders were timed out for censorship**, four views in 21 s in one run. A late voter judged an old block by the time of
   its validation, although a queued proposal might hold the batch. And one leader accused itself: it required a
   current quorum of acknowledgements for a penalized origin, while peers drop a batch from their lists once an
   uncommitted block holds it. A block is now judged at its arrival, and a leader remembers a quorum.
3. **An ignored peer counted as reachable.** The stall of 12.4 s was in the `accuse` phase. Its forged proofs get a liar ignored, except for about
   four messages a second. So each of its views ran into the full timeout and raised the backoff. It is now unreachable:
   its views are skipped at once, and its batches need a quorum.
4. **Backoff began at the third view.** Three bad leaders cost 2 + 2 + 4 s, and four 12 s. The timeouts are now
   2, 2, 2, 2, 4, 6, 8 s. The sum is lower for runs of three to nine, and 6 s is reached as early as before. A network that
   needs between 2 and 4 s pays 8 s instead of 4 s for its first commit.

| Code | `longest_stall_s` (seed) |
|---|---|
| Before | 8.1 (11), 6.1 (12), **12.4** (13), 5.8 (14) |
| 1, 2 and 4, and [extended views](view-duration.md) | 3.5 (12), 4.0 (13), 5.5 (15) |
| And 3 | 2.4 (16), 2.5 (17), 7.7 (13), 4.9 (22) |

The changes were not measured singly, and a seed does not fix which leaders meet which phase.

**Still open.** Each liar that leads and withholds its batches costs about 2.3 s, so four in a row, with the next
leader's start, can pass 10 s. Two ways to shorten that were considered and not built. Skipping leaders whose batches
often had to be fetched lets a liar frame an honest origin, since a batch's origin is not signed. A shorter timeout
leaves no margin for the first block of a view, which needs about 1 s when batches must be fetched.

## A flood by unproven replicas

`rejoin-among-liars.json` passed on its first run, but its flood stopped writes for 17.0 s, and for 14.1 s with another seed.
The transport paused reading only for proven culprits, so ten peers' 13,000 messages a second each were decoded and
then ignored. Reading now also pauses for a peer beyond its rate of messages, or of invalid ones. With that and change 3, the first
seed gave 3.4 s.

## A flood during a recovery

| `recovery_s` | `fork-flood.json` | `fork-silent.json` | Added |
|---|---|---|---|
| Three machines for all, before these changes | 6.35 | 4.51 | 41% |
| The 14 on three machines of their own, seed 12 | 4.89 | 4.54 | 8% |
| The same, seed 13 | 4.44 | 4.47 | none |

On shared machines the figure includes the CPU that the flooders use to send.

## Signature checks

The transport checks a batch's signatures before the core decides to keep it. A rate on all batches would have to admit a bank that sends a third of
the peak, and would bound little. So only discarded batches are charged, and a peer beyond that budget loses only the early check.

## Every scenario on three machines

The drain was cut to 25 to 50 s, and the code changed between runs. Every run whose load started passed every check. In three more
the JVMs missed the common start time, so no load ran.

| Scenario | Runs | Figures |
|---|---|---|
| `fork` | 1 | `recovery_s` 4.7 |
| `fork-accomplices` | 3 | 9.0, 8.0, 10.6. On the harsh WAN the second side needs all its 21 votes; in one run it committed only 48 blocks. |
| `fork-cross-view` | 2 | 8.9, 9.6 |
| `fork-hidden` | 2 | 2.4, 2.2 |
| `fork-seventeen` | 2 | 6.0, 8.4 |
| `fork-twice` | 3 | 6.4, 6.1, 5.5 for the first fork; 12 seats remain. |
| `fork-flood`, `fork-silent` | 3, 4 | Above, and 4.8 for a fourth silent run. |
| `no-blame` | 3 | Nobody excluded. |
| `fourteen-silent`, `overload`, `drill`, `readmit` | 2 each | |
| `replace-silent` | 2 | Writes stopped for 77 and 80 s; the 14 new JVMs share one busy machine. |
| `rejoin-among-liars` | 4 | `longest_stall_s` 17.0 and 14.1 before the throttling, 3.4 and 1.6 after. |
| `demo` on 8, 4 and 2 cores of one machine | 1 each | 2.6, 3.6 and 5.0 minutes. A first run on 2 cores was stopped from outside after 5 minutes. |
