# Who may close an epoch

Scripted simulations of version 0.1.0 showed four faults, none of which 160,000 random seeds had found, because random runs only re-keyed honest seats, once:

- 14 proven culprits kept their seats, by submitting a routine change of their keys after their fork.
- 15 replicas hid a commit certificate and reported under new keys, so the lost receipt proved nobody.
- Two changes with 14 and 11 fresh seats, or one with 25 clean machines marked continued, closed an epoch without a final transfer. Nobody misbehaved.
- One silent seat in the only waiver blocked the epoch for good.

Gateways of 0.1.0 verify epoch records, so their format and verification stay. The new rules restrict only what replicas sign.

## The limit on fresh seats

| Option | Result |
|---|---|
| A replica refuses any change beyond the limit. | Not built. A report cites its change, so two sides with different changes would reject each other's reports for good. |
| It holds every change, and counts fresh keys in the order of their arrival. | Built first. Safe, but after a partition the sides counted different keys and rejected each other's certificates: 640 views in 120 simulated seconds, and no decision. |
| It counts keys in the order of the change numbers. | Not built. A later change would invalidate certificates that replicas are locked on. |
| Every fresh key verifies, and a decision has at most 14 reports under them. | Chosen. It does not depend on order, and the same test closes the epoch after the partition. |

The wrong guess was that the limit belongs to the signer rule. A final transfer survives because of the reports, not the votes. For the single successor, a fresh machine also
declines to sign if higher-numbered changes use up the limit, and `proposal sign` and a submission refuse the excess.

## Other decisions

| Question | Choice and reason |
|---|---|
| A proof voids the highest change. Does a lower one apply? | Only if it is the highest that the reports cite. Voters cannot know that the leader holds a higher one. |
| A record has room for one waiver. | It gets the one that its certificate needs. The reports may have relied on another, so an audit accepts any quorum of them once a record has a waiver. |
| How does a seat file cover `is_fresh` and the addresses? | A second signature outside the epoch record, which the proposal carries. Hiding a hash of them in the readiness statement's checkpoint would have needed no new field, but an altered file would look like an old one. |
| Which former transport keys lose access? | Those whose bank has seated another machine or changed its admin key. Revoking all would have stopped a retired bank's machine, which follows the log until it returns. |
| A branch that no honest replica holds. | The status names the fewest fresh seats. The first version did so only once enough seats had reported. On real processes the wiped replicas never got that far: without a proof, too few seats answered them. |
| The 64 branches of a report. | The limit stays, because without eviction ten faulty replicas could stall the log. A test evicts a saved block from every report, and its receipt still proves the culprits. |

A fresh seat does not import the old machine's `attested` certificate, so it counts against finality too.

## What the random simulator finds

Each fix was removed in turn, and seeds were run from 1, with 4 or 7 replicas. Any change of the simulator shifts these numbers.

| Removed | First failing seeds | Invariant |
|---|---|---|
| A proof voids a change to continued seats | 4, 36, 111 | `PROVEN_SEAT_IS_EXCLUDED` |
| The limit on fresh seats over all changes | 98, 106, 141 | `SAVED_TRANSFER_IS_FOUND`, `EPOCH_HAS_ONE_SUCCESSOR` |
| A branch's own authority in [the replay](replay-authority.md) | 26, 27, 75 | `SAVED_ENTRY_KEEPS_ITS_AUTHORITY` |
| The entry index for old abandoned blocks | 269, 736, 859 | `REPLAY_COST_IS_BOUNDED` |
| The skip of an unknown gateway's revocation | 512, 1214, 1361 | `SAVED_ENTRY_KEEPS_ITS_AUTHORITY` |
| Attested revocations in the replay | 519, the only one up to 1,737 | `FINAL_REVOCATION_HOLDS` |

In random runs, malicious seats do not report under a continued seat's new key. `RekeyedReportTest` scripts that. [Later seeds](simulator.md#three-faults-that-the-scripts-no-longer-reached) cover the limit on fresh seats.
