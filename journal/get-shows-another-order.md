# `transfer get` reported another order's result

**Found by** an independent test of the connectors, with [the same bug in `cancel`](number-of-another-order.md). After a failover, `transfer get 0` exited with 1 for a paid order. A review of the known issues added that another order's `APPLIED` exited with 0, without a warning, while the user's order was unpaid.

**Cause.** A number identifies an order only within one journal, and the command did not read the journal.

**Fix.** `SequenceAssignments` reads the default journal, or `--journal`, with the client's decoder and without a lock or a write. The command prints `UNKNOWN`, nests the log's entry in `log_entry`, and exits with 3 if the journal's order with that number has been superseded, or if the log has another operation or another key's cancel.

**What remains.** The command shows the log's entry as before, with a warning only for a final failure:

- Without the journal that printed the number, or once that journal's retention has dropped the order. The input is then the same as for a user who asks about the other order.
- If only the client's full comparison with the log shows the conflict, until a client has opened the journal: an equal transfer without a reference, a cancel without a key hash, a failed attempt of an order that another journal has paid under another number, or a conflict of format 1 that format 2 has compacted.

**Rejected.** Opening the journal as a client fails while a gateway runs, and converts an older format. Refusing an unreadable default journal would stop programs that work with 0.2.0, so that is a warning; an unreadable `--journal` exits with 3.

**Cost.** One pass over the journal's main file, and one binary search in each table. A number that two orders had exits with 3 until the retention drops the superseded order, also for a user who means the other one. `--receipt` still writes the receipt of the log's entry.

**Tests.** `SequenceAssignmentsTest`, and in `JournalCommandsTest`: `getsNoFinalFailureForTheFormerSequenceOfAPaidOrder` and `getsNoSuccessForTheFormerSequenceOfAnUnpaidOrder`. `getsNoFinalFailureForTheFormerSequenceOfAPaidOrderWithoutItsJournal` is expected to fail.
