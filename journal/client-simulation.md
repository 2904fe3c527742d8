# The client library in the random simulator

## Problem

The simulator's gateways were a model of 181 lines that read receipts from honest disks. It passed 160,000 seeds
while the real library could pay twice and its feed could credit twice. The rewritten library had only scripted tests.

## Options

| Part | Chosen | Rejected |
|---|---|---|
| Queries and feeds | The node's own classes behind `ReplicaHost`. `FeedSession` is the part of a feed stream without threads. | Moving them into `history`, which would then depend on the wire format. |
| Submit stream | A polling stand-in with the node's admission rule and receipts. | The real intake, which has its own threads. Its order and batching are therefore not simulated. |
| Blocking calls | `QueryClient` runs in one simulated instant. | A second thread in lock step, which a seed would not control as simply. |
| Journal | Real files in memory. A crash copies the directory before the queued writes. | A file system in the heap: the journal maps its files. |
| Gateways | Additional ones in the genesis of half of the runs. | Adding them to every genesis changes the chain id, and with it the leaders of every scripted test. |

In a profile of 64 runs of four replicas, the simulated calls, the bookkeepers and the final client audit had about a fifth of the samples.
The block cache's weak values would have made a run depend on the garbage collector, so the simulator turns them off.

## What it found

The first seven appeared within the first 1,400 seeds. Each has a test in `JournalCheckTest`.

| Fault | Fix |
|---|---|
| `cancel` of a number that another journal had used returned that foreign entry's rejection. The payer paid again. | The number keeps referring to the order, and `getSequence` follows a replacement. |
| An order got the number of its own earlier, rejected attempt, and was reported as rejected although a later attempt had paid it. | A rejection waits for the journal's check. |
| A restored journal's key of an earlier attempt claimed the applied entry. The current attempt's key found none, and paid twice. | An applied transfer answers every key. |
| With `f + 1` answers, a liar hid a used number that a held submission had. That entry was never imported, and was paid twice. | The check needs a quorum's answers. |
| A survey counted a number that turned out to be unused, and the client never believed the denial. | A stalled check surveys again. |
| After a crash with a foreign receipt in the journal, the check waited for finality, and finality waited for a survey. | The survey comes first. |
| A cancel removed an awaited entry from the outbox, and was itself held back. | A stalled check looks up what it awaits. |
| Found on real processes, with four faulty replicas of six: a feed dropped every event below its final height, although the recovery had displaced those blocks. | After a recovery it follows a replica below that height, and sets `mayRepeat`. |

A sweep of 32,000 seeds at `50383ec9` found two more. With each fix applied to that commit, its seeds pass.

| Seeds | Fault | Fix |
|---|---|---|
| 1075100, 1105062 | A restored journal had imported an order's rejected attempt, but not yet the paid one. The key was bound to the rejection, which was reported at once. An idle standby did the same. | An imported rejection waits for the journal's check, which starts again after 2 s without a receipt. The key then moves to the payment. Not binding the key until then would use a new number and cancel it, and a cancel stops the next restored journal. |
| 1031141, 1031151, 1060784, 1085426, 1105119 | A stream measured silence as the sum of its polls' timeouts. A probe or audit polls for 1 ms, so a silent call to the bank's own replica lasted five minutes or more, and omissions stayed undetected. | Silence is the time since the first empty poll. `EventFeedTest` has the test. |

Wrong guesses:

- Counting only replicas that are not stale does not fix the hidden number. The failing run had one current honest answer and one lie.
- The decision's displaced segments do not bound how far a feed must go back. With four proven replicas of six, one honest report suffices, and the decision can miss the other branch.
- Letting a number refer to the order that gave it up is not enough: the imported order has that number too. A later seed cancelled the wrong one, so `cancel` now refuses such a number and takes a `Submission`.
- The first invariant rejected every saved receipt of a closed epoch. One that leads to the winner has survived.

## Seeds needed with a fix taken out

`--replicas 4 --malicious 2`, from seed 1. About half of the seeds have the library.

| Taken out | First failing seeds | Invariant |
|---|---|---|
| A saved cancel or rejection does not complete `getFinal` | 6, 18 | `PAYER_GETS_THE_SURVIVING_OUTCOME` |
| A saved result is withdrawn when its epoch closes | 6, 17 | `PAYER_GETS_THE_SURVIVING_OUTCOME` |
| A replica takes a cursor's certificate as evidence, and refuses while it lacks the branch | 18, 37 | `BOOKS_EQUAL_THE_LEDGER` |

The last one needed 121 seeds before twins also showed commit certificates only to clients.

## Three later faults

**A receipt that first arrived as final was not followed.** With four faulty replicas of six on real processes, three of ten runs failed `reversal_has_proof`.
Their records show the cause: all 4,417 displaced transfers with a saved receipt first got a new receipt, and none of the 191 whose first one was final.
The library now retains those, and final cancels and rejections of a client with a journal, which took another path.
It still presents commit certificates first: a higher checkpoint certificate would hide the one under which replicas list reversals.

**After a restart, a cancel of an order's old number returned another entry's outcome.** That could also be `CANCELLED` for an order that a standby had paid.
The order's final journal entry now has a flag, which indexes that number, and `cancel` refuses it. Indexing every number would add a record to each payment.
Refusing every imported number would miss the order that this journal cancelled as a duplicate.

**A liar could move a feed off a branch whose certificate only the cursor had.** The audit saw the wrong sum, but went back to the confirmed mark, which lacks the certificate.
The cursor now keeps one mark for each epoch that closes meanwhile, and the feed goes back to those first.

The testbed's checker had been relaxed too far for these runs. It added up the malicious replicas of all epochs, so `fork-twice.json` accepted displaced final receipts,
and it accepted cancels within every bound. `FaultBounds` now decides for each epoch.

## Not covered

- A lost journal with entries in flight, and two hosts that send at once. Both can pay twice, as documented.
- A liar can move a feed to another branch within one epoch, because the library does not verify that a block extends the cursor's. A history path in each batch would close this.
