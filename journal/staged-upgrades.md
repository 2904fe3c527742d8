# Staged upgrades

## The problem

Up to 0.4.0, a release with a new peer protocol needed all banks to stop at once. The first upgraded replica of four stopped finality, the second stopped writes, and neither could go back.
The targets at 60,000 transfers a second: writes pause for at most 5 s, and no transfer takes over 10 s.

## What starts the switch

| Option | Why not, or why |
|---|---|
| Replicas speak two versions | Every release would contain two protocols, and the mix is the case that is tested least. |
| A committee change that names the version | The epoch record separates the releases cleanly. But the log freezes until a supermajority reports, so 7 silent seats of 31 stop writes. |
| A log entry, and the switch at its `CONFIRM` certificate | This was the plan. Finality is there because one branch of a fork could hold the approval alone. It needs ledger state, a proof for nodes that have not executed the entry, and 25 seats. |
| **A document that an admin quorum signs, outside the log** | Chosen. No branch holds it, it verifies by itself, and it works with `f` seats down. The log does not record it. |

The plan assumed that safety needs agreement on the height of the switch. It does not:

- **The handover is a restart.** Both releases use one signer state, whose directory lock admits one process. The new process takes the lock after the old node has closed.
  Every signature follows a sync of that state, so the five signing rules hold across the releases as across a crash. A proof needs two statements that break those rules, so the switch cannot blame a seat.
- **Seats may switch at different heights.** Two quorums share a correct seat, and that seat has one lock whichever release it runs. A `CONFIRM` certificate would not have aligned them either: each replica learns of it at its own height, with uncommitted blocks above.
- **The old release stops signing for the operator's sake,** not for safety. So an unstaged node may sign again if a committee change revokes the approval.

This puts a duty on each later release: it must read its predecessor's signer state and keep its rules, and finish its predecessor's uncommitted blocks, epoch change and replay. Version 4 does that for version 3.
The test build differs only in its version number, so no test checks that duty for a real successor.

An approval outlives a recovery, because a recovery can finish on one side of a partition while the other side has switched. Only a committee change revokes it. It is checked against the receiver's current admin keys, so retired keys cannot stop a node.

## A missed revocation

At first a node switched on the approval alone. One that had been down during the revoking committee change switched when a faulty peer replayed the approval, and no other node then spoke its version.
Now it stops signing at once, but switches only when a quorum of seats claims to hold the approval, or `f + 1` claim to have switched. The claims are the gossip and the refused dials that existed, so no format changed.

| Option | Why not, or why |
|---|---|
| `f + 1` holders | Two late nodes and `f` faulty ones reach that. |
| A quorum of holders alone | After a fork, a late node's old committee has no quorum left, and the switched nodes cannot send it the epoch record. During a fork the correct seats are no quorum either, so proven culprits count as holders. |
| No claim while a committee change is pending | It would close the remaining race, between the decision and its adoption. But if half hold the approval and sign nothing, and half withhold their claim, neither finishes. |

A revocation thus holds once a quorum has begun the next epoch. The pause grows by the one-way delay to a quorum; that was not measured. Seeds 1 to 120 of `StagedUpgradeTest` pass.

## The processes

systemd and a container end a service with its first process. A shell as the supervisor would have changed what a signal to the node's process id does. `exec` would lose the warm JVM.
So the old JVM starts the new one as a child, and stays as its parent. It returns its heap (763 MB resident before, 277 MB after). The child halts when its standard input closes.
This ran as process 1 of a PID namespace, as an unprivileged user with a read-only installation. It has not run under systemd or Docker.

The only durable step is the file `active.json`. After a crash before it, the old release starts, signs nothing and hands over again. After it, the old release starts the new one and opens no data.

## Figures

Four replicas and their load on one machine, 10 million accounts, the reference network emulated. The warm-up pays on a temporary chain of four nodes inside the staged process.

| Set-up | Staged process | Pause, s | Slowest transfer, s | p99 while all four stage, s |
|---|---|---|---|---|
| 60,000 a second, 16 cores | Warm | 2.6 | 4.6 | 1.0 |
| 20,000 a second, 8 cores, alternately | Only checked | 4.6, 4.3 | 6.6, 6.3 | 1.0, 0.8 |
| | Warm | 3.6, 3.4 | 5.6, 5.7 | 2.1, 3.0 |
| 60,000 a second, 8 cores | Only checked | 3.6 | 8.8 | 1.7 |
| | Warm | 1.0 to 3.9, within an overload | 18.8 | 14.5 |

The warm-up gains about 1 s, and costs several cores for 15 s. Four at once overloaded 8 busy cores, so banks should not stage at their peak, and a node without worker threads skips it.
In one switch of the 16-core set-up, closing the old node took 0.1 s, loading the state 1.3 s, connecting and the peers' answers 0.3 s, and replacing the restarted leader 0.3 s plus a view change.
The load is the floor of this design. Only a process that follows the log beside the node could avoid it.

A stopping node marks its views as degraded and serves its gateways until they have moved. It already passed on the lead.

| Rolling restart | p99, ms | Slowest transfer, ms |
|---|---|---|
| Seven replicas, 60,000 a second, 16 cores, with that | 725 | 1,077 |
| Four replicas, 20,000 a second, 8 cores, alternately: without | 877, 1,032 | 1,481, 1,703 |
| With | 950, 909 | 1,522, 1,306 |

That gain is within the noise. Four replicas at 60,000 a second on 8 cores had a p99 of 14 s either way, because each cold JVM overloaded the machine. A third round of both comparisons shared its cores with a test suite, and had 18 s and 22 s, and a pause of 5.1 s without the warm-up.

## Faults

- With real processes, seven replicas kept every promise through kills during the switch, two unstaged seats, a seat that was down, a later kill of five, and a fork by three that healed during the switch.
- `StagedUpgradeTest` of the simulator adds an upgrade to the random scenarios, with a power loss at every switch. Of seeds 1 to 300, only 58 failed. Its script presents two certificates once, and a receiver loses power 341 ms later, before it has stored them.
  The first guess blamed the script, because a gateway presents a receipt every 5 s. But an operator submits once, and was told `accepted` before any write. That answer now waits for a sync, and the script repeats only an unanswered submission.
  The seed still failed, for a second bug: a replica that restarted in a frozen epoch never gave its stored certificates to the detector. `NodeTest` and `FrozenDetectorTest` have a test for each.
- The first two runs stopped the log for good: three of four staged processes had died at their start, and the testbed approves without a check. They had configured the logger while another thread initialized it. `node stage` and `proposal submit` would both have refused.

## Clients

An unknown operation decodes as malformed bytes, so its receipt still verifies. The codes from 128 on are reserved for operations that change balances, and name their accounts, so that a replica cannot stop a feed with another bank's entry.
The outcome codes 27 to 31 are reserved for the rejections of later releases: receipts with them verify, and blocks of version 4 cannot have them. Any other unknown code is an invalid answer. `Outcome` stays an enum, so the range is small.
