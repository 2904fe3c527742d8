# Simulator and adversary

## Problem

The promises concern schedules that real processes reach rarely, and a scenario run at 31 replicas
takes minutes and most of a 32-core machine. Real runs also need malicious replicas, with no
malicious code in the product. The goal was 100,000 seeds in about ten minutes on 16 cores.

## One adversary for both

| Option | Verdict |
|---|---|
| Twins: two replica processes for each malicious key | Kept in the simulator only. On real processes it adds 14 JVMs, and it cannot produce a fork without double votes or a hidden certificate. |
| Sign both sides without any rule | Not built. Votes for blocks that are never certified let one side prove a lock violation by itself. |
| The real replica serves the first side, and the adversary repeats the second side's votes | Chosen. The first side gets a lawful signer at no cost, and the second needs no ledger. |

A view belongs to its leader's side, so the malicious replicas need no coordination. With the default
configuration, 31 replicas, one-way delays up to 150 ms and a simulated 120 s fork, the first
conflicting commit came 2.1 to 2.9 s after the command, and the longest pause between commits was
0.9 s on the first side and 2.1 s on the second (measured before the two fixes below).

Two wrong guesses, both invisible at the simulator's usual slow block interval:

- We assumed that 700 ms without malicious votes would leave both sides with the same highest
  certificate. Status gossip does not carry prepare certificates. With 25 ms blocks and long delays,
  one of four forks at 31 replicas and one of 120 at 13 produced proof before the heal. The adversary
  now hands the second side's leaders the highest certificate from before the fork, sends a commit
  vote only after an honest one, and keeps a lock for that side. None of the 120 leaks since;
  We did not measure the three changes separately.
- We assumed that the leader would serve the batches of a same-view block. It serves only uncommitted
  ones, and on a fast network the first side commits before the second asks. A run on real processes
  showed it; `ForkModeTest` reproduces it with 1 ms links.

## Speed

Signatures are a 64-bit hash, messages pass by reference (through the codec in one small run of
eight), and arrival times are rounded to 5 ms so that a replica handles messages in groups. A disk is
its list of writes, and a crash replays a prefix. A run took 38 ms of CPU on average with the first
scripts (20,000 seeds) and 61 ms with the later ones (8,000 seeds, compilation included).

## Does it find anything?

The first scripts had crashes, partitions, disk loss, twins and the fork modes. In 20,000 seeds, 7,337
of which forked, they reported three failures, all in the simulator: overlapping pauses reordered a
connection's close and open events. That said more about the scripts than about the protocol, so we
added faults timed to recovery phases, corrupt blocks, governance, second forks, and an attacker that
proposes on old blocks.

Those found one defect in the core: a report that cited a locally corrupt committed block made
branch selection throw (8 of 8,000 seeds).

The adaptive attacker never forked the log, even above the fault bound. It stays because it tests
the locks. A second attacker, which agrees with whatever each side of a partition signs, does fork,
and is the only one that keeps both sides voting in an epoch change.

To measure sensitivity we broke one rule at a time and ran 1,500 seeds at four replicas:

| Mutation | Failed runs | Invariant |
|---|---|---|
| No signing rule 1 (views below the highest entered) | 0 | The voter never asks the signer for such a vote, so only a test of the signer can show this. |
| No signing rule 2 (one chain in a view) | 88 | `HONEST_SIGNATURES_ARE_NOT_EVIDENCE` |
| No signing rule 3 (the lock) | 58 | `HONEST_SIGNATURES_ARE_NOT_EVIDENCE` |
| Signatures leave before the sync | 148 | `WRITES_RESUME` 141, `HONEST_SIGNATURES_ARE_NOT_EVIDENCE` 7 |
| Reports omit abandoned blocks | 3 | `SAVED_TRANSFER_IS_FOUND` |
| A replica without signer state adopts a lock of any view | 3 | `WRITES_RESUME` |
| An old signer state is kept | 24 | `WRITES_RESUME` |
| Checkpoints need only a quorum | 284 | `CHECKPOINT_IS_NEVER_REVERTED` |
| An epoch change needs only a quorum | 268 | `SAVED_TRANSFER_IS_FOUND` 200, `EPOCH_HAS_ONE_SUCCESSOR` 68 |
| Nothing is replayed | 331 | `SAVED_TRANSFER_IS_FOUND` |
| Reads are not stale during a freeze | 561 | `CONFLICT_REFUSES_WRITES` |

Two mutations fail only one run in 500, so the few hundred seeds of the test suite do not replace a
long run after a change to the core.

## What 100,000 seeds found

The first 20,000 seeds had passed, but 12 of 100,905 failed once disk and governance faults were included. All are explained:

- **85227.** An empty replica waited for ever for the state of a checkpoint that no peer served. It now falls back to blocks.
  The first fix gave up after three request timeouts, and `SyncTest` failed: the replica had not yet asked every peer. It now waits two timeouts for each seat.
- **83773.** A winner block was corrupt before the replay read it. The committer now fetches such blocks before it starts the epoch.
  That was too shallow, as **57476** showed: a block can go corrupt later, and the check covered only 32,768 blocks and no
  backfilling replica. The ledger now reads all that a replay block needs before it changes any state, and reports a missing block;
  the replica fetches it and repeats the step. The repayment index was the obstacle, because it was built in the middle of a block.
  It is now built before the first block.
- **35139.** A flaw in the protocol; see [the lost report](lost-report.md).
- **26174, 40658, 42236, 46086, 66462, 89459, 100154.** The invariant demanded too much; see [the test changes](test-changes.md).
- **81161.** The script started a fork after its last malicious seat had been excluded.

After these fixes, 300,200 seeds at `5d019d5` had one failure, **296189**, again in the script: it submitted a committee change to a replica that had
entered the next epoch in the same instant, and took the correct refusal for an exception. The script now reads the status, not the published head.

Another 120,000 seeds at `34d426a` found two defects of the core, both older than that commit:

- **512596** (2 malicious of 4). A replica crashed after it had written a commit and before it had written the certificate, which nobody else held.
  It then froze on a conflict that it could not prove, so no peer followed. A restart now cuts off the blocks of the current epoch above the stored
  certificate; they stay stored and are committed again. Writing the certificate first would not cover a catch-up, which commits in many steps.
- **413940** (20 malicious of 31). The recovery reverted a checkpoint, as it may with that many. The replica kept it, tried to prove every lower
  block by it, and so served no receipt for those. A rollback now drops a checkpoint above the new tip.

## Defects found after the client library joined the runs

Each appeared once or twice in 12,500 seeds at `68013841`, two thirds of them with 2 malicious replicas of 4, or 3 or 4 of 7.

- **3340** (4 of 7), **3641** (2 of 4). A replica never got the signatures that one peer held. All requests shared one rotation over the peers, and the backfill alternates
  between a block's voters and all peers, so with two peers every retry reached the same one. A request table now remembers whom it asked for each key.
  Shifting the rotation would have moved the coincidence to another committee size.
- **528** (2 of 4). An order stayed open for ever. The journal's check had marked its number as used, a recovery lost the branch, and the mark overruled every denial.
- **11150** (2 of 4). An order was paid twice after a lost journal. A survey saw its first payment on one side of a fork, the client restarted, and the next survey asked the other side.
  The check ended with that number missing below the client's own. It now settles such a gap first. If the first survey misses the payment too, the documented limit for forks remains.

Seed **2297** at `4a9ea5b1` (4 of 7) was a defect of the script. Its attack ended in a recovery, and the committee change that was meant for the forked epoch went to the next one,
whose four seats needed the remaining malicious one or a waiver. Since `7f4cd526` the script submits that change only in the epoch of the attack.

## Three faults that the scripts no longer reached

With three fixes removed in turn, 320 to 400 seeds each found nothing, although earlier builds had needed 23, 98 and 170. We did not search those scripts further, because reading them explained it:

| Fix removed | Why no run found it | Change |
|---|---|---|
| No seat follows timeouts in an epoch change | A replica joins the timeouts of more than `f` seats, and the timed attack ran only with at most `f`. | One run in 12 beyond the bound, without a governance plan, attacks a change to fresh seats. |
| The limit on fresh seats when reports are counted | Both changes went to one replica, which refuses the second by a separate check. | If all seats are honest, a second replica gets the second change. |
| Dropping displaced checkpoint candidates | The losing branch must stay higher for 20 s after writes resume, and a stop was seldom long enough. | Half of the stops without disk damage last 50 to 100 s. |

Seeds from 1, on the code of `c76a16a8` with these scripts:

| Fix removed | Replicas, malicious | Runs | Failing seeds | Invariant |
|---|---|---|---|---|
| Timeouts | 7, any | 300 | 12, 15, 26, 110, 171, 196 | `PAUSE_IS_BOUNDED` |
| | 4, 2 | 40 | None | |
| Fresh seats | 4, 0 | 80 | 64 | `EPOCH_HAS_ONE_SUCCESSOR` |
| | 4, any | 600 | 457 | The same |
| | 7, any | 600 | None | |
| Candidates | 7, 3 | 600 | 105, 185, 251, 567 | `FINALITY_RESUMES` |
| | 7, any | 600 | 163, 185, 567 | The same |
| | 4, 2 | 600 | 164, 407 | The same |

The limit on fresh seats remains the rarest, so search for it with `--replicas 4 --malicious 0`. With every fix in place, 15,100 runs passed, 2,800 of them in the default mix.

## The sweep on 288 cores

57,000 seeds of commit `4cd16f14`, of which 18,440 forked, took five minutes on 288 cores. Two failed `WRITES_RESUME`, because the final audit offered no waiver; both pass since it does.

## 53,000 seeds with the ledger's controls

At commit `dd1e3a89`, 53,000 seeds ran, of which 16,252 forked and 2,662 had 31 replicas. One failed. In seed 1040974 a hidden block held a transfer whose deadline was 5 ms after the block's time.
No report had that block's commit certificate, so the replay skipped the transfer, as the ledger's rule says, and its receipt got a reversal proof. `SAVED_TRANSFER_IS_FOUND` and the guarantees lacked that case, and now have it.

## The random faults in detail

These are the faults and their frequencies in 0.4.0.

| Part | Faults |
|---|---|
| Machine | Crash of one, some or all replicas, also during a sync; pause; clock skew. |
| Disk | A crash keeps a random prefix of the unsynced writes. An empty or old disk, with or without the signer state. A committed or displaced block with a wrong checksum, a failing read or no index entry. A stalled sync. A payment index that is lost for up to 15 s, at any number of replicas. |
| Network | Delay, jitter up to 1.5 s, loss up to 20%, reordering; partitions that are two-way, one-way or silent; votes and certificates of one kind held back from some replicas. |
| Governance | Committee changes that re-key and readmit seats. In a quarter of the runs: up to five changes and two waivers in one epoch, during a fork or a partition, with fresh and continued seats of honest and malicious banks, and too many fresh seats. Replaced machines keep running. |
| Admin entries | In half of the runs, one bank registers, limits, uses and revokes gateways and rotates its admin key, the others suspend it and change its credit limit, and an attacker copies entries to other replicas. Each committee change of such a run adds a bank or resets that key, after an attempt without the seat's consent. Some transfers have deadlines. |
| Payments | In most runs, the gateways of one bank send groups of 1 to 256 transfers and cancels whose ids and references collide, some with a wrong horizon. An attacker copies sent and withheld groups to any replica at any time. |
| Retention | In a third of the runs it is one hour and 2 to 256 entries, and all clocks skip ahead by up to an hour every few seconds. Any number of clocks can be up to 12 hours ahead, and up to a third of the honest count behind. |
| Table of ids | If the seed is a multiple of 3, a ledger keeps only about 4 committed keys, so almost every batch needs the index. |
| Reports | In half of the runs, malicious reports also cite the oldest abandoned blocks. |
| Malicious replicas | The fork and misbehavior modes below; twins; an attacker that agrees with both sides of a partition in both consensus instances; an attacker that reads all honest state, completes chosen certificates at chosen replicas and proposes on old blocks; an attacker that chooses who gets each of its batches and acknowledgements. |

Two more attackers choose what the honest replicas lose or believe. One holds every key of a closed epoch, and forges checkpoints, commits, votes, a second
successor and a stored block with an unsigned transfer. The other forks with twins and then withholds every commit certificate, or shows them only to clients, or stops one side and
moves a replica from it to the other, with or without its data.

Some faults wait for the next phase of a recovery. A third of the recoveries are followed by more
faults in the new epoch: a second fork if enough accomplices are left, and otherwise disks restored
from the time of the fork.

Otherwise disk loss is limited to the fault bound minus the malicious seats, because a replica without its
data is faulty until it has caught up. An old signer state is restored only in runs without other
faults, because it is safe only if an answering peer has seen a later vote.

In half of the runs, programs use the real client library against the node's own query and feed code, and follow gateway.md.

| Party | Does, at random |
|---|---|
| Payer, with three hosts and two gateways | Any host submits, repeats, changes or cancels any order, pays again under a new key, or repeats a reference. Hosts restart without state, and follow stored receipts. The admin revokes one gateway or makes it read-only. |
| Feed consumer, one for each honest trading bank | Books the saved or the final feed. Crashes, and resumes from its cursor. |
| Network | Breaks connections before a response, and moves a program to the other side of a fork. |
| Malicious replicas | Stay silent, hide epochs, refuse falsely, withhold groups and receipts, send displaced receipts, forge receipts and horizons of a closed epoch, and misstate the fate of blocks. In a feed they stall, omit events and reversals, and overstate the final height. |

In a fork the wrapped replica is an ordinary member of the first side. On the second side the
adversary repeats the honest replicas' votes and gossip under its own key. Each view belongs to its
leader's side and is timed out on the other. A fork starts with a stall of at least one second, in
which the malicious replicas stop voting.
