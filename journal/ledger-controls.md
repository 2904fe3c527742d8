# Gateway limits, the consortium's decisions and deadlines

A gateway that had just been added moved 600 million out of a funding account. The consortium could not add or stop a bank or restore its key, and an order that was
placed in an outage executed 50 s later. All three needed new state under an unchanged root, operations in 41 bytes, and a result in every replay.

## Where a decision travels

| Decision | In the log | In a committee change |
|---|---|---|
| Suspension, credit limit, start of deadlines | **Chosen.** No pause, and old gateways never see an admin entry. | Stops writes, and old gateways cannot decode it. |
| New bank | Only the key fits an entry, so no verifier would know the name or the BIC. | **Chosen.** The bank joins at an epoch anyway. |
| Admin key reset | The ledger has no committee, and a seat's signature does not fit an entry. A stolen key would govern proposals until the next epoch. | **Chosen.** Both verifiers check the seat's consent, and a thief's rotation cannot race it. |

The price is that a reset needs a supermajority of seats, and upgraded gateways. A reset is stored at the winner's height, so the next decision finds it even in an epoch without blocks. The replay that it precedes
counts only the keys that the winner had. A new bank enters the quorum when the old approvals expire; otherwise a displaced approval that had opened an account could fall short in its replay.

A decision's version is the time of its proposal, because its creator has no credentials with which to read a counter. The ledger refuses one more than 5 minutes ahead, or one unnoticed
version could be final for ever. A gateway's limits have a counter. The admin's sequence number would have saved that field, but a thief who uses the highest numbers would then block changes to gateways that it never touched.

## Reject or skip

A suspended or late transfer is skipped, so a copy cannot use up its number. One beyond a limit is rejected: a skip would give the payer no answer, and would turn a period limit into a queue that a thief fills.
So attackers who copy both a lowered limit and an earlier transfer to the winner revert that transfer, with proof, like one that they copy without its funds. Skipping only while the limit is not final would need finality in the state.

The rejections reuse `NOT_AUTHORIZED` and `LIMIT_EXCEEDED`. The released command ran against an upgraded chain through a limit, a lowered credit limit, a suspension and a resumption, with the right outcome each time.

## The deadline's bytes

| Option | Result |
|---|---|
| A longer entry | Changes every format, and the results leaf no longer hashes in one compression. |
| A second entry | Twice the signatures, and a leader can separate the two. |
| The 6 bytes of the two account ids that no bank uses | Chosen. It is an optional component of `Transfer`, so feeds, journals and statements needed no change. |

As a raw row in a recovery such a transfer took 54 bytes. With the deadline as a difference it takes 2 to 4 more than a plain one.

## Undo

Until now an entry's own bytes undid it. A period's sum still is undone by subtraction, since a record for each block and gateway would be about one for each transfer. Only a new period, a new limit and a decision add to an undo log.
It keeps 262,144 actions and at least 320 blocks. A longer rollback executes forward from the checkpoint. The first version of that path kept a stale branch and threw, but only if the checkpoint was below the fork, which its first test was not.

The replay needs the limits at the attested block. A history in the state would have no bound. The state has the height of the last change, and the winner's blocks are read only for a gateway that changed again above that block.

## Cost

`LedgerBenchmark` on 4 idle AMD EPYC cores. Separate processes varied from 325 to 514 ns, far more than the difference, so one process alternated 400 blocks between copies of the classes. These are the medians of five processes, in ns for each transfer:

| Version | Runs | Added |
|---|---|---|
| Before, two copies | 564 and 581, 717 and 732, 547 and 554, 719 and 710, 663 and 653 | |
| After, without limits | 599, 734, 577, 731, 682 | 10 to 27 |
| After, with every limit and a deadline | 787, 1,005, 779, 932, 892 | 215 to 281 |

That is up to 5% and 42% of the execution alone, and 0.1% and 1.3% of the 22 µs that a replica spends on a transfer. No cluster run has used limits.

## What the simulator found

- A client sorted all banks by distance, and threw for one that had never had a replica (1 of 2,000 seeds).
- The first 2,000 seeds never applied a deadline: the simulated replicas' clocks are up to an hour ahead, so all had passed. A scripted test showed that, not the sweep.

Each of these planted faults then failed an invariant, with 4 malicious replicas of 7:

| Removed | Failing seeds |
|---|---|
| The deadline check | 8 of 24 |
| The suspension check | 7 of 24 |
| The period's sum | 4 of 36 |
| The seat's consent | 4 of 18 |
| A commit-certified segment's own authority | 1 of 48 |
| The attested limits in a replay | 1 of 300 |

Without them, seeds 20,000 to 24,999 passed at `74612dc3`, of which 1,601 forked.

## The second reading

| Finding | Change |
|---|---|
| A thief with an admin key could register 16,384 gateways in 64 blocks and revoke the bank's own. No reset helped: the bank could never pay again. With 65,536 scattered numbers it could also never approve a proposal again. | Each reset grants those limits again. The state counts the resets, so only an admin quorum can raise the bound on memory. |
| The ledger refuses a version more than 5 minutes ahead only when it executes. A signed resumption with next month's date could be kept, and would then undo every suspension of that epoch without a new quorum. | `proposal sign` refuses such a date. |
| A deadline on a chain that does not allow those yet is rejected. If a fork reverted that rejection, the feed sent it to its bank's gateways of 0.1.0, which fail on it for good. | Only a caller that decodes every kind gets it. |
| The guide asked to confirm a reset's key only for a bank without a seat. But stolen replica keys are the fault that the system is for, and one can sign the consent. | The guide now always asks for it. |

Overflow, the undo order, the cost of ten banks' entries, and a difference between an executed and a loaded state were read without a finding.

**A copied limit.** Attackers can copy a lowered limit and then a saved transfer to the winner, where it is rejected before the limit is final. That stays, because each way to close it costs more:

| Option | Why not |
|---|---|
| Skip every transfer beyond a limit | A gateway of 0.1.0 never gets an answer, and the transfer executes whenever the limit rises. |
| Skip for some time or blocks after a change | The attackers choose both. |
| Let the replay apply it after the winner's rejection | One number gets two final results, and the payer may have paid again. |
| Voters refuse such a block until the limit is final | One entry stops all commits while 7 replicas are down. |
| Skip until the admin, having seen the limit final, confirms it in a second entry | Safe by argument. But a command that dies between the two leaves the gateway's queue blocked without any fault of a replica, and a copy without a raised limit or without its funds is still rejected. |

The reversal has its proof, and concerns an amount that the bank itself had just forbidden.
