# The independent promise check

An independent check listed what the requirements and the documents promise, compared that
with what `zinnia-testbed check` tested, closed the gaps, and ran the fault scenarios on real
processes. [Guarantees](../docs/guarantees.md) is the resulting list. Four more checks
repeated this on later code, and [the fifth](#the-fifth-check) has the current results.

## What the checker missed

| Promise | Gap | Now |
|---|---|---|
| A conflict is visible | Both conflict checks covered only the time in which a replica itself reported a conflict. A replica that never reported one passed as "unused". | Some honest replica must report each fork, and none may be `ACTIVE` with proof against more than `f` members. |
| Stale reads come from a certified checkpoint | Any block with the checkpoint flag passed. | The height must be one that the replica had certified. |
| The payee learns of reversals | No feed was read. | Feeds on both sides of a fork are applied as an application would, and compared with the history. |
| Every receipt is accounted for | A drain that timed out passed. That hid a testbed bug: the hidden receipt was presented under another bank's credentials, which never get the current receipt. | Each displaced receipt needs a current one, and none may stay unresolved once checkpoints resume. |
| A second fork | One fork satisfied the checks of both. | Each fork needs its own epoch with conflicting receipts, and its own exclusions. |
| Refusals are retryable; a stall is visible | Not recorded, or not checked. | `refusals_are_retryable`, `stall_is_visible`. |
| Writes continue | Any receipt ended a stall. Late receipts of old blocks made 8 s without a commit count as 2.4 s. | Only a receipt of a new highest block does. Earlier values of `longest_stall_s` are not comparable. |
| A flood at 100 times the message rate | The adversary sent 400 a second, which is 3 times. | 13,000 a second to each peer. |

One new check was wrong. It demanded that every receipt of a closed epoch become final or be proven
displaced, and failed the first `fork-seventeen.json`: with 14 of 20 seats signing there is no
checkpoint, so receipts that are in the history rightly stay saved. It now applies once a checkpoint
exists, and the requirement of a current receipt was added for every case.

Still not checked from traffic: the gateway journal and `cancel` (the load keeps no journal;
`GatewayCrashTest` covers them), and the feed of final events (`GatewayRecoveryTest`). The gateways
verify proofs with the product's own library, so 49 sampled evidence, receipt and reversal files of
five runs were also given to `verifier-ts`, which accepted all.

## Defects in the product

No run lost a saved transfer without proof, gave a wrong answer or named an honest replica. Two
defects cost time, and one hid an outage:

- **A failed view made the next one fail.** With withheld batches, the views of four honest leaders
  timed out within 21 s. Reading the code for a cause found this one. The first proposal of a view names the batches of the abandoned
  blocks. Voters listed them as missing before undoing their own copies, and then all requested the
  whole backlog from the leader. An undo now cancels the request
  (`fetchesNoBatchOfItsOwnAbandonedBlocksAfterAFailedView`: 12 requests before, 0 after).
- **A recovery took 2 s longer by chance.** The first flood run recovered in 6.7 s against 4.4 s, and
  the first guess was the flood. But in both runs two of the 17 honest replicas fetched the other
  branch 2 s late, and in the slow run one of them was the leader. After a partition both ends dial, one
  connection replaces the other, and a request on it waited for its timeout. It is now repeated at
  once (`repeatsARequestAtOnceIfItsConnectionIsReplaced`).
- **A blocked replica reported `ACTIVE`.** The consensus thread computes the status, so while it was
  stuck the last value stayed published. It now expires after 10 s
  (`stopsReportingActiveWhileItsConsensusThreadIsBlocked`).

## A full disk

Seven replicas at 500 transfers a second, two of them with their data and signer state on a tmpfs
that was filled to 0 bytes twice: in normal operation, and during the recovery from a fork by three.
Both showed `SYNCING`, `signing: false` and "No space left on device", and `/readyz` gave 503. The
others continued the first time, and showed `NO_QUORUM` naming those two banks the second time. Both
times the two were signing again at the next look, 25 s after the filler file was deleted, with no
other action. All 64,527 transfers were saved and every check passed.

## Overload

`overload.json` sends 300,000 transfers within a second, three times, to four replicas. All were
saved; the first run had 205,172 refused entries, all retryable. The replicas pre-touch their heap, so
the resident size says nothing. In a second run without that, it peaked at 472 MB, and the heap after
collection was 54, 69 and 79 MB after the three bursts, with no full collection. That growth was not
analyzed; the open segment's index holds every entry of so short a run.

## A feed that was slower than the chain

`peak-fork.json` failed `feed_matches_history` with 482,900 violations. The records show that the feed
skipped nothing. When the run ended, bank 0's feed had delivered the reversals of 785 of the 1,265
displaced blocks, and the replacing blocks follow the last reversal. There were two defects.

- **The replica sent one batch per 50 ms poll.** A batch of 32 KiB clears gRPC's `isReady` until it is
  written, and a batch holds the reversals of one block. Both recorded feeds stayed below 20 blocks a
  second, although their batches differed threefold in size; the fork had produced 22 a second. The
  stream now resumes from the `onReady` handler (`EventStreamsTest`).
- **The drain did not wait for the feed.** Its 20 s timeout ran while reversals arrived, and it took
  the cursor's height, which was still on the displaced branch, for the feed's position. Each event now
  restarts the timeout, and the drain compares the cursor's final height. The check is unchanged: a
  feed that is incomplete after `drain_s` fails it.

Four replicas on two cores, 2,500 transfers a second and a fork of 39 s, one run each, in batches a
second during the fastest 5 s of reversals:

| Feed | Before | After |
|---|---|---|
| Bank 0, displaced side | 26 | 78 |
| Bank 2, winning side | 40 | 100 |

Both of these runs passed; the first delivered its last events in the last second of the drain.

## Runs

Every run with 31 replicas, in order: 4,000 gateways and 5,000 transfers a second, on one virtual
machine with 32 cores and 125 GiB, with `-XX:-AlwaysPreTouch`. Two or three clusters ran at once,
beside builds and other tests. In the first series the run queue was mostly 100 to 290 with no idle
CPU, so its latencies describe a starved machine. The code changed between runs.

| Scenario | Seed | Result | Sent | Pending | p50 ms | Stall s | Excluded | Reverted | `recovery_s` |
|---|---|---|---|---|---|---|---|---|---|
| `no-blame` | 1 | passed | 1,289,971 | 0 | 15,213 | 21.4 | 0 | 0 |  |
| `ten-liars` | 1 | passed | 839,587 | 0 | 2,748 | 2.4 | 9 | 0 |  |
| `fork-hidden` | 1 | passed | 689,509 | 0 | 616 | 2.3 | 14 | 0 | 1.9 |
| `fork-silent` | 1 | passed | 390,305 | 0 | 782 | 3.3 | 14 | 840 | 4.4 |
| `fork-flood` | 1 | passed | 390,305 | 0 | 752 | 6.2 | 14 | 736 | 6.7 |
| `no-blame` | 2 | passed | 1,289,102 | 0 | 23,986 | 24.6 | 0 | 0 |  |
| `fork-accomplices` | 1 | passed | 839,587 | 0 | 2,537 | 13.4 | 11 | 140 | 10.4 |
| `fork-seventeen` | 1 | **failed** (1) | 439,965 | 0 | 1,637 | 6.1 | 11 | 920 | 6.5 |
| `fourteen-silent` | 1 | passed | 439,965 | 0 | 11,198 | 37.7 | 0 | 0 |  |
| `fork-hidden` | 2 | passed | 689,269 | 0 | 421 | 2.5 | 14 | 0 | 1.2 |
| `ten-liars` | 2 | **missed the 10 s** (2) | 839,212 | 0 | 42,729 | 12.8 | 10 | 0 |  |
| `fork-seventeen` | 1 | passed | 439,965 | 0 | 13,984 | 4.4 | 11 | 251 | 9.9 |
| `fork-accomplices` | 2 | passed | 839,212 | 0 | 6,124 | 8.1 | 11 | 55 | 9.1 |
| `no-blame` | 3 | passed | 1,288,762 | 0 | 45,318 | 60.6 | 0 | 0 |  |
| `fork-twice` | 1 | **failed** (3) | 689,509 | 0 | 14,909 | 17.6 | 19 | 3,231 | 4.6 |
| `ten-liars` | 3 | **failed** (4) | 839,531 | 0 | 46,334 | 40.0 | 9 | 0 |  |
| `fork-hidden` | 3 | **failed** (4) | 690,004 | 0 | 35,226 | 37.4 | 13 | 0 | 4.4 |
| `fork-silent` | 2 | passed | 388,868 | 0 | 528 | 3.2 | 14 | 680 | 3.6 |

The first five runs and `no-blame` with seed 2 predate the first two fixes and count stalls the old
way. The stalls of `no-blame` and `fourteen-silent` are the scenarios' own outages.

1. The wrong check described above. Also, the adversary had not forked within one view; that was fixed separately.
2. The load generator was starved before any attack: it got no receipt in the first 35 s, at a run
   queue of 140 to 290. The replicas' longest gap between commits was 7.7 s. Later runs give it
   eight threads (`--load-threads 8`) instead of two.
3. The first fork yielded no conflicting receipts, so the checker refused the run. Another cluster
   was restarting its 31 JVMs, and this one, at 0.25 cores a replica, had already gone about 20 s without a
   commit in the warm-up. Backoff ends such a run of failed views, but slowly; that is not fixed.
4. The machine ran out of memory. Both clusters stopped at the same second for 35 s, until the kernel
   killed another process. `stall_is_visible` failed rightly: that is the third defect above.

### The repeat, with all three fixes

Two clusters ran at once, beside other builds. The last two runs were the only cluster.

| Scenario | Seed | Result | Sent | Pending | p50 ms | Stall s | Excluded | Reverted | `recovery_s` |
|---|---|---|---|---|---|---|---|---|---|
| `ten-liars` | 2 | **missed the 10 s** (5) | 839,212 | 0 | 4,448 | 12.0 | 9 | 0 |  |
| `fork-accomplices` | 3 | **failed** (6) | 839,531 | 590,044 | 4,936 | 224.5 | 0 | 0 |  |
| `ten-liars` | 3 | passed | 839,531 | 0 | 744 | 5.8 | 8 | 0 |  |
| `fork-silent` | 3 | **failed** (7) | 390,501 | 0 | 20,365 | 13.0 | 14 | 208 | 13.3 |
| `ten-liars` | 4 | **missed the 10 s** (5) | 840,727 | 0 | 4,940 | 17.0 | 10 | 0 |  |
| `fork-flood` | 3 | **failed** (8) | 390,501 | 185,606 | 577 | 131.0 | 0 | 0 |  |
| `fork-flood` | 4 | passed | 390,505 | 0 | 515 | 4.4 | 14 | 932 | 3.7 |
| `fork-silent` | 4 | passed | 390,505 | 0 | 509 | 3.5 | 14 | 861 | 3.9 |

5. **Open.** In these two runs the run queue averaged 148 and 179, with under 2% idle CPU; in the one
   that passed, 96 and 13%. But the cause is not only starvation. Views of honest leaders still time
   out when CPU is short, above all under withheld batches, and with the liars' own views and the
   backoff that gave 11.2 s and 15.9 s without a commit.
6. The first side committed nothing during the split, so there was no fork and no proof. After `heal`
   the 11 double signers' own replicas saw the adversary's votes, took them for a clone's and stopped
   signing. Eleven silent replicas stop writes: `NO_QUORUM`, nobody accused, 590,044 transfers pending.
7. It recovered and kept every promise, but the fork was not within one view.
8. The second side committed nothing, so again there was no fork, and 185,606 transfers stayed
   pending. Probably the 14 unproven flooders were ignored for their invalid messages, which leaves
   17 voters. That was read from the code, not confirmed.

So the adversary does not fork reliably on a starved machine.

## Result of the first check

| Goal | Result |
|---|---|
| `no-blame.json` three times in a row | Met, with no accusation and all 31 signing, but across code changes and not on the last code. |
| `fork-hidden.json`, `fork-accomplices.json` three times in a row | **Not met.** Two passes each, then the failures 4 and 6. |
| `ten-liars.json` three times with a stall of at most 10 s | **Not met.** Nothing was reverted in six runs; the stalls of the last three were 12.0, 5.8 and 17.0 s. |
| A fork by 17, of which only 11 are proven | Recovered by itself both times, in 6.5 and 9.9 s. |
| Fourteen silent replicas | `NO_QUORUM` within 2 s, no accusation, and writes resumed by themselves. |
| A flood adds at most 20% | 3.69 s against 3.86 s, in the one pair that ran alone. The first pair, before the fix, had 52% more. |
| A second fork in a later epoch | Passed with 7 replicas. With 31, both epoch changes completed, but the first split gave no conflicting receipts (3). |
| Every action and mode | Each has run. `corrupt-sync`, `one_way` and `keep_signer_state` ran only with 7 replicas; `rejoin-among-liars.json` itself has not run. |

All 7 scenario runs with 7 replicas passed.

## The second check

Another checker, who also wrote none of the product, ran commit `3cc4fa1` with new seeds. Each cluster had three virtual
machines of its own, with 8 AMD EPYC cores and 32 GiB each, which ran the replicas and one load shard each over the emulated WAN.
The flood pairs had five, with the 14 malicious replicas on two of them. The seed sets the load, the keys and so the order
of leaders. The only other change to a scenario was `drain_s` of 60 instead of 120 or 200, which is stricter.

### What `check` does not show

Each of the five promises has a check on the recorded traffic and histories. These gaps were covered by separate scripts,
which read the status samples and logs and polled `/v1/status` every 2 s:

| Gap | Separate check | Result at `3cc4fa1` |
|---|---|---|
| `check` lists a crashed replica in `stopped_replicas` and passes; only `run` and `cluster play` fail. | That list, and every exit code. | No crash, and no error in a log. |
| One healthy sample after the load is enough. | Every honest replica is `ACTIVE`, signing and in one epoch at the end of the drain. | All. |
| One honest replica that reports a fork is enough. | The number that did. | All, in every fork. |
| Nothing reads `next_action`, or `writable` and `stale` as the operator sees them. | The polled status. | Never writable outside `ACTIVE`; always stale in `CONFLICT` and `RECOVERING`. |
| Nothing requires finality to keep up. | The distance from the tip to the checkpoint at the end. | At most 13 blocks, except in `fork-seventeen` (14 of 20 seats sign, as documented) and note 11. |
| The gateways verify with the product's library. | `verifier-ts` on a sample of each run. | It accepted all 219 receipts, 62 evidence files and 101 reversal proofs, and rejected one under another genesis. |

Still not checked from traffic: the gateway journal, `cancel`, the feed of final events, memory under overload (the heap is
pre-touched), and the rate that a flood reaches. The flooders attempt 13,000 messages a second to each peer, but honest
replicas stop reading from them, and `attacks_happened` requires only one message.

### New fault schedules

| Scenario | Aimed at | Faults |
|---|---|---|
| `leader-faults` | Views of minutes; single-stream gateway connections | The leader is paused, killed and wiped. One region is cut off in one direction and delayed. Ten replicas are paused for 15 s, and ten killed, with the bank that sends a third of the load. |
| `lying-neighbors` | The fetch from the nearest peers | Bank 0's whole region and two more withhold batches, corrupt its sync and fall silent, under bursts, kills and a partial partition. |
| `fork-crashes` | Undo logs; the replay | One account is in half of the transfers. Kills and wipes on both sides of a fork; pauses and kills in its recovery; then all honest replicas are killed, and one of each side gets its disk from the fork back. |
| `fork-partitions` | The recovery's consensus; the replay | A cross-view fork with split recovery messages, a partition 0.6 s after the heal, a wipe, a one-way partition and a killed leader. |
| `fork-lost-signer` | The rule for signing a report | Two replicas are cut off 0.5 s after the heal and lose their signer state, while five more are paused. |

The events have fixed times, so they hit a phase of the recovery by chance. In `fork-crashes` the replay had ended before
all replicas were killed.

### Rehearsal at `dc15293`

| Scenario | Seed | Result | Sent | p50 ms | p99 ms | Stall s | Excluded | Reverted | `recovery_s` |
|---|---|---|---|---|---|---|---|---|---|
| `fork-crashes` | 900 | **failed** (9) | 739,951 | 916 | 40,337 | 21.5 | 14 | 5,840 | 36.16 |
| `fork-partitions` | 900 | passed | 739,951 | 4,065 | 28,426 | 23.0 | 14 | 3,604 | 22.66 |
| `leader-faults` | 900 | passed | 915,089 | 456 | 4,219 | 3.1 | 0 | 0 |  |
| `lying-neighbors` | 900 | passed | 689,775 | 2,955 | 16,712 | 8.3 | 0 | 0 |  |
| `fork-lost-signer` | 900 | passed | 639,798 | 584 | 27,345 | 25.1 | 14 | 784 | 25.92 |

9. A testbed bug: every promise held, but the fork was not within one view. The second side entered the shared view 2 s late and
   timed out. The malicious timeouts that ended that view on the first side completed its timeout certificate. A simulator test
   reproduced this in four of four seeds. `43f033d` is the fix, which the work on the adversary reached independently.

### Runs at `3cc4fa1`

No transfer was pending after any of them. `overload` has 4 replicas and `drill` has 7.

| Scenario | Seed | Result | Sent | p50 ms | p99 ms | Stall s | Excluded | Reverted | `recovery_s` |
|---|---|---|---|---|---|---|---|---|---|
| `overload` | 900 | passed | 900,646 | 2,265 | 7,533 | 0.3 | 0 | 0 |  |
| `no-blame` | 7101 | passed | 1,290,209 | 3,021 | 54,198 | 40.4 | 0 | 0 |  |
| `no-blame` | 7102 | **no load ran** (10) | | | | | | | |
| `no-blame` | 7103 | **no load ran** (10) | | | | | | | |
| `no-blame` | 7102 | passed | 1,288,620 | 2,865 | 65,536 | 42.9 | 0 | 0 |  |
| `no-blame` | 7103 | passed | 1,289,467 | 1,876 | 42,140 | 36.0 | 0 | 0 |  |
| `ten-liars` | 7111 | passed | 840,476 | 502 | 9,249 | 4.7 | 8 | 0 |  |
| `ten-liars` | 7112 | passed | 839,567 | 464 | 9,912 | 7.1 | 9 | 0 |  |
| `ten-liars` | 7113 | passed | 841,191 | 473 | 9,781 | 5.2 | 9 | 0 |  |
| `fourteen-silent` | 7114 | passed | 438,925 | 6,504 | 38,207 | 36.0 | 0 | 0 |  |
| `fork-accomplices` | 7121 | passed | 840,668 | 1,140 | 36,143 | 8.8 | 11 | 15 | 8.88 |
| `fork-accomplices` | 7122 | passed | 839,316 | 1,160 | 26,542 | 7.2 | 11 | 599 | 9.26 |
| `fork-accomplices` | 7123 | passed | 838,945 | 1,117 | 23,134 | 7.0 | 11 | 704 | 7.65 |
| `fork` | 7124 | passed | 539,012 | 482 | 6,648 | 4.4 | 14 | 1,027 | 5.02 |
| `fork-hidden` | 7131 | passed | 692,321 | 471 | 10,945 | 4.7 | 14 | 0 | 1.82 |
| `fork-hidden` | 7132 | passed | 690,213 | 462 | 10,363 | 2.3 | 14 | 0 | 2.19 |
| `fork-hidden` | 7133 | passed | 689,952 | 400 | 10,527 | 3.7 | 14 | 0 | 1.71 |
| `fork-cross-view` | 7134 | passed | 540,161 | 484 | 8,602 | 7.0 | 14 | 936 | 7.41 |
| `rejoin-among-liars` | 7141 | passed (11) | 790,637 | 444 | 7,369 | 1.5 | 0 | 0 |  |
| `readmit` | 7142 | passed (12) | 253,973 | 563 | 6,181 | 4.4 | 14 | 144 | 3.78 |
| `replace-silent` | 7143 | passed (12) | 184,053 | 35,979 | 68,157 | 63.8 | 0 | 0 |  |
| `fork-seventeen` | 7144 | passed | 439,403 | 751 | 10,150 | 5.2 | 11 | 625 | 5.15 |
| `steady` | 7145 | passed | 390,628 | 411 | 512 | 0.1 | 0 | 0 |  |
| `fork-twice` | 7151 | passed | 689,147 | 591 | 7,205 | 5.5 | 19 | 2,140 | 5.71 |
| `fork-crashes` | 7152 | passed | 741,414 | 669 | 34,308 | 22.1 | 14 | 5,084 | 9.82 |
| `fork-partitions` | 7153 | passed | 740,292 | 3,201 | 27,263 | 21.5 | 14 | 4,178 | 22.69 |
| `fork-lost-signer` | 7154 | passed | 641,424 | 532 | 26,870 | 25.2 | 14 | 957 | 25.86 |
| `fork-flood` | 7161 | passed | 390,409 | 530 | 5,476 | 3.2 | 14 | 698 | 3.69 |
| `fork-silent` | 7161 | passed | 390,409 | 551 | 6,898 | 5.0 | 14 | 827 | 5.43 |
| `fork-flood` | 7162 | passed | 389,872 | 490 | 5,566 | 3.3 | 14 | 670 | 3.86 |
| `fork-silent` | 7162 | passed | 389,872 | 484 | 5,288 | 3.6 | 14 | 803 | 3.51 |
| `fork-flood` | 7163 | passed | 389,343 | 498 | 4,923 | 2.8 | 14 | 585 | 3.36 |
| `fork-silent` | 7163 | passed | 389,343 | 526 | 5,771 | 4.0 | 14 | 765 | 3.55 |
| `drill` | 7171 | passed | 3,445 | 12,427 | 95,879 | 97.2 | 3 | 10 | 96.19 |
| `leader-faults` | 7172 | passed | 915,068 | 457 | 5,026 | 5.5 | 0 | 0 |  |
| `lying-neighbors` | 7173 | passed | 689,764 | 2,820 | 14,033 | 6.3 | 0 | 0 |  |

10. The load generators refused to start, 6 s and 2 s after the common start time: the script allowed 50 s for 31 JVMs to start, and
    these machines needed more. No transfer was sent. Both seeds were repeated with 75 s, at the same time on two clusters.
11. **Finality had not resumed 70 s after the flood of ten unproven replicas ended.** Writes continued. Reading from a peer with invalid
    messages is throttled, so the flood stays queued: 65 s after its end an honest replica still rejected 30 forged messages a second.
    Six of the ten were still `SYNCING` and others had only just caught up, which left fewer than 25 for a checkpoint. Those replicas are faulty, so no promise is
    broken. Closing such a connection would discard the queue; that was not tried.
12. From the event to the freeze, the ceremony took 83 s and 49 s, on a machine that also ran replicas. In `readmit` the epoch therefore changed after the load had ended:
    all 31 seats signed again, but **no transfer was sent in the new epoch**. The stall of `replace-silent` is the 14 silent seats plus that time; its epoch change paused writes for 10.0 s.

The stalls of `no-blame`, `fourteen-silent`, `drill` and the three new fork schedules are the scenarios' own outages. In `no-blame`, ten
or eleven JVMs restart at once on each machine, and the slowest replica voted after 35 to 44 s. Under ten liars the longest stall meets its
limit, but single transfers waited longer: p99 was 9.2 to 9.9 s.

## The third check

Seven replica processes and 14 gateways ran on one loaded machine, mostly at 20 to 100 transfers a second. A checker that shares no code with the testbed's
compared every submission, receipt, reversal, feed event, read and status sample with the exported chains. It covers the five promises, finality, execution at most once,
the replay rules and the feeds, and runs `log verify` and `verify` on each incident. It does not cover journals, revocations, overload or full disks.

| Schedule | Commit | Result |
|---|---|---|
| Two forks by 3 of 7 with a readmission between them. During the recoveries: an old disk, a wipe, a pause, a one-way partition, and a kill of all honest replicas | `fbc6c37f` | Passed |
| The same | `a9a883f1` | **Failed (2)** |
| No fork, heavy loss: two accusers, five killed at once, an old disk, a lost signer state, partitions | `ea6b3bcb` | Passed |
| Random lifetime of four epoch changes, seed 90211 | `ea6b3bcb` | Passed |
| The same, seed 90212 | `a9a883f1` | **Failed (2)** |
| A longer losing branch (3), a feed after a wipe, an old disk in a conflict, fresh seats from a backup | `fbc6c37f` | Passed |
| No quorum after a decision, a fork during a replay | `ea6b3bcb` | Passed |
| A feed after four backfills, fresh seats in a conflict | `4cd16f14` with the fix of (1) | Passed |
| A waiver, then fresh seats | `ea6b3bcb`, `a9a883f1` | **Failed (1)**, passed |
| Fork under `f7d76ed`, upgrade, readmission and a second fork, with gateways of `f7d76ed` throughout | `fbc6c37f`, `a9a883f1` | Passed |
| The upgrade during a conflict, and between the decision and the replay, each with a second fork | `ea6b3bcb` | Passed |

1. **Writes never resumed.** The new committee had two of four seats, and its last checkpoint was of the closed epoch. A new machine accepts that from a quorum only, unless the state is among its
   three newest. So it stayed without a checkpoint, and `member ready` waited for ever. The command now also accepts a node that has executed the closed epoch's winner. The seat file then names an older height.
2. **Stale reads came from an older checkpoint, against promise 4. [Fixed later](remaining-limits.md#stale-reads-from-an-old-checkpoint).** A wiped replica gave three answers with the genesis balances over 0.6 s while checkpoint 449 was certified.
   In the other run, a replica that had been cut off gave one answer from checkpoint 205 instead of 246. Each was marked stale and named its height. The cause is as in (1): a replica that does not count
   a closed epoch's certificate does not know that it lacks a checkpoint. By reading, that lasts until it has executed the blocks or a quorum names the checkpoint.
   Refusing reads while an unproven seat names a higher one with a valid certificate was not tried.
3. The checker first reported four old reads here, because it took a final receipt for a checkpoint, which was right before every block became final. No replica had a newer checkpoint.
   It now compares with the highest checkpoint that any replica reported 20 s earlier, and that version found (2).

The upgrade steps in the changelog were right but incomplete. They did not say that gateways can keep running, which command writes a trust anchor, that a chain with a closed epoch needs one at once,
or that 0.1.0 cannot read it.

## The fourth check

Seven replica processes and 14 gateways ran on one loaded machine, under the third check's process driver with a new checker. Each gateway had a journal, and was reopened
at random, after which it repeated all of its orders. A third of the orders had a deadline. The banks changed gateway limits about once a second, also during forks, and the fixed schedules suspended a bank. Feeds resumed from their cursors at random.

| Promise | Checked on the record |
|---|---|
| The five promises | Every receipt and reversal, each honest replica's chain, its status samples, and plain and proven reads. |
| Limits, deadlines, suspensions | A ledger model written from the documentation predicts the outcome of each transfer outside a replay, on every stored branch. A replay may change an outcome only for a documented cause. |
| One payment for each order | By reference. A repeated key returns the same final result, and a cancel needs a passed deadline or a missed branch. |
| Feeds | In order, without repeats, and equal to the ledger after their reversals. |
| Audits | `log verify`, and the export and verification of each incident. |

The checker found each of seven faults that were planted in one run's records. It does not cover a killed gateway process, a lost journal, revocations, overload or full disks.

| Schedule | Transfers a second | Code of | Result |
|---|---|---|---|
| No fork, heavy loss: a suspension, a censor, kills of two and of all, a pause, an old disk, a lost signer state, partitions | 80 | `c76a16a8` | Passed |
| Two forks by 3 of 7 and a readmission. In the recoveries: a pause, an old disk, a kill, a wipe, a one-way partition, isolated gateways | 80 | `c76a16a8` | Passed |
| Random lifetimes 7311, 7313, 7314 and 7315, with 20 epoch changes | 40 to 1,200 | `c76a16a8` | Passed |
| Random lifetime 7312 | 80 | `c76a16a8`, `dc752686` | **Feeds stopped (1)**, passed |
| Random lifetimes 7316 and 7317, with 15 epoch changes | 40 to 1,200 | `dc752686` | Passed |
| Both fixed schedules | 1,200 | `dc752686` | **Timed out (2)**, passed |
| Both fixed schedules with new roles and times, after the last fixes | 1,000 | `dd1e3a89` | Passed |
| Random lifetime 7321, with 5 epoch changes | 40 to 1,200 | `dd1e3a89` | Passed |

In 7311, 7312 and 7321, a recovery from a fork by four of seven missed a branch, as the guarantees allow. Each receipt of it got a proof.

1. Four of seven replicas forked, and the only honest holder of 35 blocks got an old disk during the conflict. Feeds of saved events that had booked those blocks stopped, as documented, and the driver did not follow their advice.
   It now withdraws the events above the named height and starts again there. The same steps stopped four feeds again, and their books then equalled the ledger.
2. The driver waited for fewer than 100 pending transfers, which at this rate needs a latency below 83 ms. The medians were 172 and 291 ms, and the last 60,000 receipts took at most 0.7 s. The limit is now one second's transfers.

Two earlier schedules also passed: a replica that sleeps through 21 epochs, and restarts during a replay of 99,511 entries. The second had once timed out waiting to see the replay after a restart.
That run's logs are lost. The replay takes about a second on a loaded machine, so it had probably ended before the kill.

With one of four replicas paused, `transfer submit` waits out its timeout, because finality needs all four. It reports a saved transfer, and the status names the cause. With one of seven paused, it is final and no slower.

Reading the operator listener found that a caller which left a large response unread could keep pipelining requests into the HTTP codec. A connection now stops reading after its request.
A caller that stops reading a download still holds the only download permit for up to 11 minutes.

## The fifth check

The earlier recorders were scripts outside the project, and each change of the client's interface broke them. This one is the module `promise-check`, which the build compiles and CI runs.
[Its page](../docs/promise-check.md) has the promises. Two choices differ from the testbed's checker:

- **The history is what clients can read:** each seated replica's `watchAttempts` feed. Exported logs would also list cancels, but they come from the testbed's own reader.
  An omission in that feed still shows, as a final result or a balance that the history lacks.
- **One process writes the record,** before it sends a request and after a response arrives. So "saved before the call" is a comparison of line numbers, and needs no clock.

Three faults were planted in a copy of the product:

| Fault | Result |
|---|---|
| A replica answers reads without asking a quorum. | Found in the first run, of four partitions: 43 balances and 7 lookups. |
| The client sends orders that the ledger has forgotten. | Found in the first run: 221 keys or references executed twice, and five other checks failed. |
| A replay executes a transfer again that had lacked funds. | **Found in one of five runs**, 10 times. Two of the others displaced at most one receipt. The other two displaced 106 and 2,617, and no recorded outcome changed. |

A fourth fault, which left an unconfirmed read unmarked, was not found in its one run. The likely cause is that the replica's own `NO_QUORUM` had marked the read during the 3 s of waiting.
So one seed is a weak test of a fork. In a quarter of them, the commands and the HTTP gateway reach both sides, and reveal it before much is displaced.

The runs on the real product found one inconsistency. In a JSON bulk request, a reference that was paid with another amount gave `DUPLICATE_REPAYMENT`, which says that the order is paid.
It now gives `CONFLICT`, as a single request does. One run timed out through the recorder's own mistake: it wiped a replica after an upgrade and did not stage the release again, which the replica's status said.

## The sixth check

The rewritten manual was compared with the checker. The promises that move money and had no check were the controls, payment files and hidden certificates, so those were added.
The relays were left out, because they need a database and `BankFaultTest` already runs them under faults.

**Controls.** No feed lists admin entries. So each has a fixed sequence number, is repeated until it has a final receipt, and the checker merges those receipts into the history by height and index.
It then predicts every limit's outcome outside a replay. A revoked gateway's submission never ends, so the recorder repeats or cancels it through another gateway.

**Why the fifth check missed two planted faults.**

- The first library host reached the culprits, whose batches go to both branches. Such transfers are kept, not replayed, which is the likely cause.
  Three of four forks are now disjoint, and an isolated one lasts up to 10 s longer, until both hosts hold rejections for lack of funds.
- A replica that hears no peer refuses reads after about 1.5 s, which is before the read's own 3 s. A first attempt, a one-way partition towards one replica, therefore found nothing.
  The opposite direction does: the replica hears everyone and stays `ACTIVE`, but can confirm nothing. Its balances are still current, so the check is the documented mark itself.

| Planted fault | Result |
|---|---|
| A replay executes a transfer again that had lacked funds. | Found in two of three runs, 2 and 9 times. In the third, a replica detected the fork at once and nothing was displaced. |
| An unconfirmed read is not marked stale. | Found in the one run of `drop_outbound`, in both of its reads. The fault now sends ten reads a second. |
| A change of a gateway's limits resets its period's sum. | Found in the first run, 2 times. |
| A replay applies a revocation that is not final. | Missed in a fork of 3 s. Revocations are now ten times as frequent during an isolated fork, and the next run found it 10 times. |

The first runs of the new recorder failed through two mistakes of its own. It took the decimal `payment_id` of an admin entry's HTTP reversal for a hexadecimal one,
and it expected the refusal of a revoked key to be retryable.
