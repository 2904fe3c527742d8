# A lower displaced receipt stopped the gossip of a higher one

**Found by** an independent test of [an earlier fix](final-receipt-marks-one-replica.md).

**How it showed.** Displaced final receipts of heights 10 and 16 were presented to one replica. At the others, a feed from height 10 called its reversals complete.

**Cause.** A replica dropped a gossiped certificate if its epoch had any mark, but a feed counts only the marks above its start.

**Fix.** It drops one only for a mark that is at least as high. The highest mark of an epoch only rises, so the replicas still stop storing each other's.

**Cost.** One write for each higher certificate.

**Test.** `RetiredKeyTest.gossipsAHigherCheckpointCertificateAfterALowerOne`.
