# A crash lowered the final height, and a UETR was paid again

**Found by** an independent test of [the fix for an unknown final height](unknown-final-height-counted-as-zero.md).

**How it showed.** All four replicas were killed just after a library transfer's final receipt, and three returned with a lower final height. A proven balance lacked the transfer without a stale mark.
A message with its UETR passed the search through another gateway, and was paid when the fourth replica returned.

**Cause.** A final receipt is sent before its certificate is on disk. The block and its votes are durable, so nothing is reverted, but the clients took the reported final height for complete.

**Fix.** `awaitCheckpoint` requires the height that `f + 1` active replicas have committed. The UETR search continues after the reservation, whose finality covers every earlier block.
Syncing the certificate would not suffice, since its only holder can be the replica that stays down.

**Failed attempt.** Waiting for finality before the search stopped `--wait saved` during a finality stall, which the manual permits.

**Corrections,** after an independent test of this fix. A height of a displaced branch kept later reads stale; it now falls to the new epoch's start (`requiresNoHeightOfADisplacedBranch`). A client of one replica still used the final height.
The continued search reported `AM05` for a payment that the repeat's search could omit; it now reports `PDNG`.

**Cost.** While finality is stalled, every proven read after `awaitCheckpoint` is marked stale. A message with UETRs opens `f + 1` more feeds for a few blocks.

**Still open.** With `--wait saved` the reservation need not be final, so the search misses that payment (`PaymentFileTest.findsAPaidUetrWithoutFinality`, an expected failure). It would have to read saved blocks too. `transfer find` exits with 3 for it, and names "pending" among the causes.
The search also misses a payment without a reservation from before its start (`findsAPaidUetrBeforeTheCreationTime`). Covering that needs an index of references, or a scan of the whole log for each message.

**Tests.** `UnknownFinalHeightTest.requiresTheCommittedBlocksThatAreNotKnownToBeFinal` and `PaymentFileTest.findsAPaidUetrThatBecomesFinalWithTheReservation`.
