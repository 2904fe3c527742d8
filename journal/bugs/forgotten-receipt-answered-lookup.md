# A forgotten receipt answered a lookup

**Found by** an independent test of the clients, on real processes.

**Symptom.** Both cases need a key that a bank uses again after the retention.

- With no fault, a file or a JSON array reported the new order as paid, and never sent it. A single request paid it.
- One faulty replica answered a lookup with the first use, a cancel. The paid order then read as finally cancelled, which invites a second payment.

**Cause.** [The earlier fix](forgotten-receipt-answered-new-order.md) covered only the submit stream. Every lookup still took any valid receipt with the key, and a lookup with a creation time did not compare the two.

**Fix.** `KeyReuse` decides for both paths whether a receipt can be forgotten.

- A lookup of retained keys holds a receipt that is over five minutes old, until `f + 1` current replicas state a lower forgotten height. If `f + 1` find nothing, the answer is "not found".
- A lookup with a creation time ignores a receipt from over five minutes before that time, unless the ledger retains it. An expired order then ends as `TOO_OLD`, and a file pays a new order as a single request does.

**Rejected.** Asking `f + 1` replicas for every old receipt would read each block eleven times. The ledger forgets by height, so one call without keys confirms them all.

**Test.** `ReusedKeyTest`.

**Cost.** A lookup of a payment that is over five minutes old takes one more round trip, with `f` small calls for each 4,096 keys. While no replica is current, it needs `n - f` stale ones, where one sufficed. A file that is repeated after the retention with a new creation time now always pays again, as the manual says; before, the remains of the index sometimes stopped it.

## What a test of the fix found

An independent test of this fix found two more bugs, on real processes.

- **A later use answered an expired order.** A paid order that was repeated after the retention got the final cancel of a newer order with its key. The fix had excluded only earlier uses. An order expires before its id is forgotten, so a lookup with a creation time now also ignores a cancel or a rejection from a block in which the order had expired, and the order ends as `TOO_OLD`. Ignoring payments too failed the repeat of a message without a time zone. So an expired order still reads as paid if a later one with its key was. Only a repeat of the transfer compares the values.
- **The fix stalled a duplicate at a client that reaches one replica.** The payment behind it needed `f + 1` replicas once it was five minutes old. The duplicate's own header proves that a payment above its horizon was retained, so that needs no call.

A test of those fixes found two more.

- **The submit stream still took a later cancel,** from a faulty replica that withheld the horizon. It now applies the same rule. So an order that is rejected or cancelled in the very blocks in which it expires ends as `TOO_OLD`.
- **A duplicate was compared with a later payment of its reference,** once the first was forgotten. It is now `NOT_COMPARED`.
