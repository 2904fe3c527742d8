# A presented receipt's branch was missing from every list

**Found by** independent tests of the auditor's tools and of storage.

**How it showed.** A recovery missed a branch whose one honest holder was cut off. The credited bank presented its receipt, and `transfer reversals`, the console and the bundle
all said that nothing had changed. When the holder returned, `incident show` kept its zero, and the console showed no payments because the cause was not `FORK`. A backfilling replica served an empty list too.

**Cause.** `BranchRegistry` dropped a late certificate whose blocks were missing, so "not held" became "none". The operator API did not store the certificate. The summary's cache was keyed by
the certificates and not by the readable branches, and the cause looked only at the decision.

**Fix.** The listing keeps such certificates, and every reader takes them from it: the feed says that reversals remain, the command writes what it has and exits with 3, the console marks the table and the figures and
refuses the downloads, and a bundle carries the certificates (format 3). A replica that has not backfilled the incident's epoch refuses. A presented reversal proof also presents its receipt.

Refusing the feed, as for a branch of the decision, was rejected: a closed epoch's keys can invent a certificate, and would stop every feed for good.

**Cost.** Those keys can still mark an incident's lists as incomplete. The presented receipt has no row of its own until its block arrives.

**Test.** `MissedBranchTest`. Its first two receipts, with ranks outside the displaced branch, proved their honest signers faulty, as the protocol intends.
