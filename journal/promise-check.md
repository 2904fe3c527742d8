# The independent promise check

Someone who wrote none of the product listed what the requirements and the documents promise, compared that
with what `zinnia-testbed check` tested, closed the gaps, and ran the fault scenarios on real
processes. [Guarantees](../docs/guarantees.md) is the resulting list.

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
defects cost time:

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
