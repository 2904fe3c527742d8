# A client with a compact anchor paid a lost key again

**Found by** an independent test of [the search for lost keys](delayed-order-needed-a-second-replica.md).

**How it showed.** A bank ran `complete-import --no-keys`, which writes no marker. A new client with a compact trust anchor then repeated an order of a command of 0.3.0, and paid it again (three of three runs). With the genesis as its anchor, or with the import's marker, it got the old payment.

**Cause.** `LostKeyFinder` searched only if it had evidence of an upgrade: the upgrade block, a legacy block 1, or the marker. Without all epoch records it asked for neither block, and took the missing marker for a chain that was never upgraded. The same happened with any anchor whenever no replica supplied block 1.

**Fix.** The client now searches unless it has evidence that no search is needed. The marker only bounds the creation times. Without the upgrade block, the client reads the bank's registry at a checkpoint, which needs no omitted record. A registry without a used sequence number ends the check, and every failure holds the order.

| Rejected | Why |
|---|---|
| Load the omitted records first | It leaves the case in which no replica supplies block 1, and each short command would download them. |
| Take `f + 1` denials of block 1 for a new chain | Replicas that started from a checkpoint lack that block too. |

**Cost.** Without the upgrade block and the marker, a client's first order that is over 10 s old takes two more calls. Nodes of 0.4.0 prove only final blocks, so on a chain of theirs that has never had one, such an order waits for the first checkpoint.

**Other uses of a compact history** were read for the same mistake. `EpochHistory` loads the records or throws, and only callers of `hasAllRecords` can avoid that. The expiry times of omitted epochs, old receipts and watches wait for the records.

**Tests.** In the client's `ImportedKeyTest`, `findsALostKeyWithoutTheUpgradeBlock` and `sendsNoOldOrderWhileTheOldGatewaysAreUnproven`. The mock replicas now prove a registry, as real ones do.
