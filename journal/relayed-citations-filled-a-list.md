# A faulty relay could fill a new disk's list of citations

**Found by** an independent reading of [the relay of citations](abandoned-blocks-of-a-stopped-seat.md), and then shown in the simulator. It was not run on real processes.

**How it showed.** While a new disk was backfilling, a faulty seat answered first, and named 64 committed blocks as the citations of a seat that was down.
The new disk fetched the block that this seat really cited, but did not store its certificate, and so never named it to the next new disk.

**Cause.** A replica cannot tell that a block below its lowest height is committed. A relayed certificate evicted none, and each seat's lists were read once.

**Fix.** A relayed certificate evicts that of a block that has turned out to be committed. A replica that has read a seat's lists during a backfill reads them again after it.

**Rejected, by reasoning.** Dropping the certificates that the chain cannot place yet would drop correct citations too.

**Cost.** One more pass over each seat's lists after a backfill.
[A later fix](uncommitted-blocks-fill-a-citation-list.md) covers a list of 64 prepared blocks that are not committed.

**Test.** `AbandonedBlockTest.storesARelayedCitationAfterAFaultySeatHasRelayedAFullList`.
