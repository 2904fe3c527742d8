# A repeat without a key or a creation time paid again

**Found by** the project's own records, and by independent tests of the payment index and the payment commands.

**How it showed.**
- An unchanged order without a creation time was paid again after the retention, by the command, a CSV file and HTTP.
- With a deadline, that repeat reported the paid order as finally `CANCELLED`, which permits a second payment.
- `transfer submit` without a key exited with 3, which means "repeat the command", and the repeat drew another key.

**Cause.** The creation time defaulted to the present and the key to a random one, so a repeat was a new order. Only the manual warned of it, and the failure came a retention after the mistake.

**Fix.** No interface has such a default. The library's overloads without a time are gone, and `submit(operation)` is only for an admin identity. The commands exit with 2 and HTTP answers 400, at the first order. A creation time after the order's deadline is refused, because it is the mark of a program that dates each attempt anew.

Order tables of 0.4.0 can have rows that are dated after their deadline. The relay sends such a row with its deadline as its creation time, so it ends as `CANCELLED`, or as `TOO_OLD` if the ledger may have forgotten it.

**Rejected.** Silently using the earlier of the two times for every order. A payment is forgotten a retention after it executed, which can be hours before its deadline expires, and in between the false cancel would remain.

**Test.** `IdempotencyKeyTest.sendsNoOrderThatARepeatWouldNameOrDateAnew`, `HttpGatewayTest.sendsNoOrderThatARepeatWouldDateAnew`, the client's `RetentionTest.refusesAnOrderWithoutAKeyOrACreationTimeBeforeItsDeadline`, and `OrderRelayTest.finishesAStoredOrderThatIsDatedAfterItsDeadline`.

**Cost.** Programs that omit either value stop at their first order, or no longer compile. An order that is created after its deadline is an error instead of a cancel. Refused credentials always give exit code 3, because an earlier attempt may be paid. A program that passes the present time in each attempt still pays again, and nothing can detect that without a deadline.

**Also fixed.** `transfer submit` with an admin identity ended with an internal error and exit code 3. It is a usage error now.
