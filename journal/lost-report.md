# A report that its signer forgets

## Problem

Simulator seed 35139 failed `HONEST_SIGNATURES_ARE_NOT_EVIDENCE` with no malicious replica. A replica received a
committee change while it was cut off, froze, and signed its report at once. It then lost its disk and signer state.
No peer had seen the change or the report, so it rejoined the still open epoch, adopted a lock and commit-voted.
A report and a commit vote above the report's rank are a lock violation, whichever was signed first. Anyone
who had received the report could have had an honest bank excluded.

The rejoin rule bounds the *views* in which the lost state can have signed, because entering a view takes a certificate.
A report took no certificate: one replica could sign it on its own. `LostReportTest` has the schedule, and failed before the change.

## Options

None was measured; the choice follows from the arguments.

| Option | Verdict |
|---|---|
| State it as a limit | Done at first. But it needs only one disk loss and one partition, well inside the fault bound. |
| Let a report name its last view, and make only commit votes up to that view evidence | A liar names view 0. A receipt that the recovery omits would then prove nobody. It also changes the proof format. |
| A replica without signer state never votes again in that epoch | Safe for any number of liars, but every lost disk then costs a committee change, and 11 of them stop writes. |
| Report once a quorum has frozen | Safe up to 10 liars. It needs a second threshold that the waiver must lower too. |
| Report once a *sufficient* set has frozen | Chosen. |

## The rule

1. A replica announces its freeze only when the cause is on disk. Between the freeze and that sync it answers no rejoin
   request, because after a restart it may already have announced it.
2. It signs its report only when the announced seats satisfy the rule of the epoch change.
3. A starting replica that is not frozen does not count the answer of a peer that has announced a freeze.

Of 31, a reporter knows 24 other seats that are frozen or proven, and a rejoin needs 21 answers from the 30 others. They
share 15, so with at most 14 faulty one is honest and frozen, and its answer does not count. With a waiver it is 20 seats, 11 and 10.
Rule 3 is needed because the cause travels in other messages than the answer, and can be lost or delayed.

**Liveness is unchanged for any number of liars.** The decision needs the votes of a sufficient set, and each voter is frozen.
Whenever those replicas can finish the epoch change, their announcements let them report first. The cost is one sync
and one message delay for each epoch change.

**No format changed.** The announcement is the sender's own seat in the `reporters` field of its status. Earlier
versions set that bit once their report is durable, which implies a durable freeze, so mixed versions finish an epoch change.

## What remains

The rejoin rule for views holds only up to 10 faulty replicas, which the guarantees did not say: the certificate's
20 other signers and the 21 answers share 11. A signer state that is restored from an old copy is still detected only if a peer holds a later vote.
