# A delayed order needed a second replica

**Found by** an independent test of [the search for lost keys](lost-journal-paid-through-the-library.md), whose fix caused it.

**How it showed.** A client reached only its own healthy replica, and submitted a transfer without a reference that was 15 s old. That order and every later one stayed unsent until a second replica was reachable. It happened on a chain upgraded from 0.3.0, until the next epoch or the horizon's first move, and on a new chain without a final block.

**Cause.** Unless a replica proved a final block 1 of version 4, `LostKeyFinder` looked up the import's marker. Nothing proves an absence, so that lookup takes `f + 1` replicas.

**Fix.** The call at the client's start now asks for the upgrade block, with `selects_upgrade_block`. One replica's proof suffices:

| Proof | Orders that need no search |
|---|---|
| Block 1 is of version 4 or later. It may be only committed, if the client has just asked for newer epochs. | All |
| A final block of version 4 or later has a legacy parent. | Those created over 60 s after that parent. The search accepts no payment for them anyway. |
| The upgrade block, and a registry in which no gateway of the bank has used a sequence number | All |

The client asks the other replicas after any other response, so a faulty one can neither lower nor raise the bound. The marker's lookup and [the registry](compact-anchor-pays-lost-key-again.md) remain for when no replica gives such a proof, as with nodes of 0.4.0 or a compact history. If a search fails, the client loads the omitted epoch records and asks for the upgrade block again.

| Rejected | Why |
|---|---|
| Any verified header of version 4 from before the order | A faulty replica could choose a late one, and a chain without a final block serves none. |
| Send later orders past the held one | It breaks the order of execution whenever lookups fail for a moment. |
| Drop the 60 s | An old order from a fast clock would pay twice. |

**Cost.** One field in `GetBlockProofRequest`. On an upgraded chain, a replica bisects its headers once for each client start. A search first asks for newer epochs, as the marker's lookup did.

**Tests.** `UpgradeBlockTest` in the client, and `JournalImportTest.paysADelayedOrderFromAfterTheUpgradeThroughOneReplica`.

**What remains.** An order that is dated no later than 60 s after the last legacy block still needs `f + 1` replicas, if a gateway of its bank has sent legacy entries. The client's later orders [pass it after 5 s](held-order-blocked-later-orders.md). One replica cannot prove that the order is unpaid, and trusting it would let a faulty one cause a second payment.
