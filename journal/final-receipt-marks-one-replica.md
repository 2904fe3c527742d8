# A displaced final receipt marks only the replicas that get it

**Found by** a review of [the lost branch of a final receipt](lost-branch-of-a-final-receipt.md), and shown in the simulator.

**How it showed.** One replica was given a `CONFIRM` certificate of a displaced block that no replica holds. It marked its lists as incomplete, and another replica did not. With a `COMMIT` certificate, both do.

**Cause.** A status is the only message that spreads a late certificate, and a `CONFIRM` certificate in it vouches for its state root.

**Not fixed.** It needs a peer message that carries the certificate without vouching for it. The case takes more faulty seats than finality withstands. Present such a receipt to each replica.

**Test.** The expected failure `RetiredKeyTest.marksTheListsOfAnotherReplicaAfterACheckpointCertificateIsPresented`.
