# A faulty relay can fill a list of citations with uncommitted blocks

**Found by** a review of [the eviction of relayed citations](relayed-citations-filled-a-list.md), and shown in the simulator.

**How it showed.** While no block committed, a faulty seat named 64 prepared blocks to a new disk as the citations of a seat that was down.
The new disk fetched the block that this seat really cites, but did not relay its certificate, also after those blocks had committed. With 60 blocks it does.

**Cause.** A citation is not signed by the citing seat, so the receiver cannot tell the true one from the others. It reads each seat's lists once for each connection.

**Not fixed.** Reading the lists again helps only if the named blocks commit. A list for each relay does not bound what is relayed onwards, and signed citations change the protocol.
The block is lost only if this happens to every replaced disk while the citing seat stays down.

**Test.** The expected failure `AbandonedBlockTest.storesARelayedCitationAfterAFaultySeatHasRelayedAFullListOfUncommittedBlocks`.
