# A displaced final receipt marked only the replicas that got it

**Found by** a review of [the lost branch of a final receipt](lost-branch-of-a-final-receipt.md), and shown in the simulator.

**How it showed.** One replica was given a `CONFIRM` certificate of a displaced block that no replica holds. It marked its lists as incomplete, and another replica did not. With a `COMMIT` certificate, both do.

**Cause.** A status was the only message that spread a late certificate, and a `CONFIRM` certificate in it vouches for its state root.

**Fix.** Once a second, a replica sends one of its stored certificates in a `DisplacedConfirmation` message. The receiver verifies it and passes it only to its `BranchRegistry`, never to the checkpointer.
The registry stores it only while that epoch has no other mark. Retired keys can invent any number, and replicas with full documents would otherwise evict and store each other's certificates forever.

**Cost.** One message type in protocol version 3. Retired keys can now mark every replica's lists with an invented `CONFIRM` certificate, as they already could with a `COMMIT` certificate.
A replica still stores no receipt that is presented below its `lowest_height`. It gets the mark from its peers after its backfill, if one of them has it.

**Tests.** `RetiredKeyTest.marksTheListsOfAnotherReplicaAfterACheckpointCertificateIsPresented` failed before. The three cases after it cover a replaced disk, invalid certificates and the bound. It was not run on real processes.
