# Lists were complete without a lost branch

**Found by** an independent test of the core.

**How it showed.** A receipt of a lost branch, above the winner's tip, was presented. `transfer reversals` exited with 0 and an empty list, and the incident had no `incomplete_reason`.

**Cause.** The lists read the late certificates. Only the replica that took a receipt stored one at once, and not if it was above the tip of the open epoch.
Every other path stored it when its blocks had arrived, which for a lost branch is never: gossip, and the retained certificates. The certificate that froze an epoch was dropped when that closed.

**Fix.** `DisplacedCommits` reports each epoch's highest certificate whose blocks are missing, so every replica stores and gossips it. A full document never evicts it. The conflict certificate is retained.
Storing all of them was rejected, because a closed epoch's keys could then cause endless writes.

**Cost.** A list is also incomplete while a gossiped branch is being fetched. An invented certificate marks the lists of all replicas, as presenting it to each already did.
Another replica's list is marked only once the gossip has reached it.

**Tests.** `LaterEpochProofTest.marksTheIncidentOfALostBranchAtEveryReplica`, `MissedBranchTest.marksTheListOfAReplicaThatHasTheCertificateOnlyFromGossip`.
