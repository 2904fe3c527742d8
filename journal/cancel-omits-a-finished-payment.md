# `cancel --all` exited with 0 for a payment that no command had reported

**Found by** an independent test of the client library's fixes, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A standby paid a pending order. `transfer pending` printed `UNKNOWN`, and `cancel --all` then exited with 0. | The journal finished the order. `pending` printed no refusal and did not wait for the receipt. | It does both, and stores a provisional row in `uncancelled-transfers`. |
| `cancel --all` got SIGTERM during its wait. Its repeat omitted an executed order. | The rows were stored only after the wait. | A provisional row for each order is stored before it. |

The next `cancel --all` looks up the key of each provisional row. If the journal lacks it, the row says that the order may be paid, and the exit code is 1.

**Rejected.** Keeping a held key open after every refusal. That covers no executed transfer, and a command that only follows the key would get no result.

**Cost.** One more file write and sync in `cancel --all`. After a terminated run, a cancelled transfer without a key can be reported as possibly paid.

**Not covered.** The rows are stored when the client has opened, which can already finish an order. A termination between the two loses that report. A `submit` of another key also finishes the order, and stores no row. In both cases the next `cancel --all` exits with 0, and a repeat of the key still has its result. The expected failures are `reportsAPaidTransferAfterACancelThatStoredNoRow` and `reportsAPaidTransferAfterASubmitOfAnotherKey`.

**Tests.** In `JournalCommandsTest`: `reportsTheStandbysPaymentsInPendingAndInTheNextCancel` and `reportsAPaidTransferAfterAnAbortedCancel`.
