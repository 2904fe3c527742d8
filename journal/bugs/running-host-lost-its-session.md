# The relays ended the session of a running host

**Found by** an independent test of [the fix for paused hosts](paused-host-blocks-relays.md), before its release. A host added an order and then copied rows for over 10 s in the same transaction, while another host added orders. The other host ended that session, also after `SET LOCAL idle_in_transaction_session_timeout = '10min'`.

**Cause.** The check took the age of a statement for the time that it had waited for its client, but a `COPY` waits for most of its duration. It also used the timeout of the checking session, because PostgreSQL does not show another session's settings.

**Fix.** A transaction publishes its timeout as the key of a shared advisory lock, in the statement that already set the default. A `COPY` or the sending of a result counts as stopped only from the first check that sees it waiting, and for a `COPY` only while `bytes_processed` stays the same.

**Test.** `StalledSessionTest.sparesACopyThatAdvancesOrIsWithinItsOwnTimeout` and `addsAnOrderWhileAHostIsPausedInACopy`.
**Cost.** One advisory lock for each writing transaction. A host that stops in a `COPY` or a result is cut off up to 3 s later. The view of the progress needs PostgreSQL 14. PostgreSQL shows no progress within a result, so a single result whose transfer exceeds the timeout still looks stopped.
