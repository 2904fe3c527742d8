# A faulty relay could fill a list of citations with uncommitted blocks

**Found by** a review of [the eviction of relayed citations](relayed-citations-filled-a-list.md), and shown in the simulator.

**How it showed.** While no block committed, a faulty seat named 64 prepared blocks to a new disk as the citations of a seat that was down.
The new disk fetched the block that this seat really cites, but did not relay its certificate, also after those blocks had committed. With 60 blocks it does.

**Cause.** A citation was not signed by the citing seat, so the receiver could not tell the true one from the others.

**Fix.** A seat signs the ids of the blocks that it cites, and gossips that `CitationNotice`. Each replica stores every seat's newest notice and relays it with the certificates.
A relayed certificate that the notice names counts as the seat's own, and evicts one that it does not name. A seat's lock only rises, so the highest rank in a notice orders it, and an outdated one replaces nothing.

**Rejected, by reasoning.** Reading the lists again helps only if the named blocks commit. A list for each relay does not bound what is relayed onwards.
Counting relays fails because correct ones pass the false citations on. Refusing all unsigned citations would lose those of a seat that cannot sign, such as one that is still rejoining.

**Cost.** One message type and one signature domain in version 3. A seat signs once for each newly abandoned block, and sends about 130 bytes to each peer four times a second while it cites one, or 2.7 kB with 64.
A citation whose notice was never sent has only the earlier protection.

**Tests.** `AbandonedBlockTest.storesARelayedCitationAfterAFaultySeatHasRelayedAFullListOfUncommittedBlocks` failed before. `storesARelayedCitationAfterAnOutdatedOrForgedNotice` covers notices that were relayed and stored. It was not run on real processes.
