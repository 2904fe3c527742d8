# A cancel by number reported another order's cancel

**Found by** an independent test of the connectors. `submit` exited with 3 and advised `transfer cancel 0`. A standby gave number 0 to a late order, and paid the first order under another number.
On the standby, `transfer cancel 0` and `transfer get 0` reported a final `CANCELLED`.

**Cause.** A number identifies an order only within one journal. The advice named the number, and `cancel` reported any receipt under it as its own result.

**Fix.** The advice names the idempotency key. Each command records the numbers that it finds pending, in `pending-sequences`. `cancel` exits with 3 for an order's cancel under any other number.

**What remains.** `transfer get` [needs the journal that printed the number](get-shows-another-order.md), because the log does not show that two orders had it. It prints a warning with each final failure, and so does `cancel` of one number for a transfer whose key it lacks.
If both journals have had an order pending under the number, `cancel` means that of its own journal.

**Rejected.** Refusing only imported numbers misses this case, where the standby had assigned the number itself. Refusing every finished number makes a repeat of `cancel 3 4` exit with 3 for ever once one is final.
Exit code 3 for every cancel in `get` would make the programs of version 0.2.0 poll for ever.

**Cost.** One file replacement in a command that finds new pending numbers. A cancel by number exits with 3 instead of 0 for an order that was cancelled within its own `submit`.

**Tests.** In `JournalCommandsTest`: `reportsNoCancelOfAnotherOrderThatHasTheSameSequence` and `repeatsACancelBySequenceAfterItIsFinal`.
