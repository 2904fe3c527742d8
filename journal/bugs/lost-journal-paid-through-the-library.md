# A key of a lost journal paid again through the library

**Found by** a review of [the commands' fix](lost-journal-paid-through-another-gateway.md).

**How it showed.** A command of 0.3.0 paid an order, and its journal was lost. After the import, the library or `PUT /v1/payments/KEY` paid it again, and every cancel reported it as `CANCELLED`. Before an epoch's first checkpoint, the commands' own search failed at once.

**Cause.** The search for the old commands' reference was in the commands, and took only a checkpoint of the newest epoch.

**Fix.** It is in the library now, and nowhere else. `OldOrderCheck` holds a transfer without a reference, or a cancel, while `LostKeyFinder` searches for it, and repeats a failed search. Later orders wait behind it. Any checkpoint after the upgrade gives the old gateways, if more than `f` of the present keys have signed it.

Nearly no order needs the search. Each of these excludes it:

| Evidence | Its source |
|---|---|
| The order is under 10 s old. | The client's clock |
| The horizon has moved, so every old order is expired. | The signed horizon |
| Block 1 is of version 4 or later. | One call at the client's start |
| The order was created after the start of an epoch of version 4 or later, or after the import. | The epoch records, or one lookup of the import's marker |
| No replica proves block 1, and the bank has no such marker. | A lookup at `f + 1` replicas for each batch, as before a chain's first final block |

The last two rows could need a second replica, so [the upgrade block's proof](delayed-order-needed-a-second-replica.md) now precedes them. The last one [was wrong](compact-anchor-pays-lost-key-again.md), and is removed.

| Rejected | Why |
|---|---|
| The replica names the time of the upgrade in its first response | One faulty replica could omit it, and a node of 0.4.0 always does. |
| Only the lookup of the marker | It needs `f + 1` replicas, although one honest replica must suffice for a payment. Five tests of the client showed that. |
| Fetch block 1 with the first old order | That order and those behind it waited one more round trip, which `SpreadingTest` noticed. |

**Cost.** One more call when a client starts. An order from before the import takes one lookup for each old gateway. If such a key was paid with other values, only its row of a file is `AM05`, where the whole file was invalid. A dry run no longer counts it as repeated.

**On four real replicas** that were upgraded from 0.3.0, a `PUT` right after an epoch change paid again before the fix, and a cancel said `CANCELLED`. After it, both returned the old payment, and an unpaid old order was paid (one run each).

**Tests.** `JournalImportTest.paysNoKeyOfALostJournalAgainThroughTheLibrary`, and in the client's `ImportedKeyTest` `sendsANewOrderAfterAnOldOneThatNeedsTheSearchForLostKeys` and `sendsNoOldOrderWhileTheOldGatewaysAreUnproven`.

**What remains** has [no fix](lost-journal-paid-through-another-gateway.md#what-remains): the old library's payment without a reference left no trace of its key.
