# A relay on a read-only database did not mention its lost orders

**Found by** a code review, and shown on real processes with PostgreSQL. A relay that had found a loss only logged "cannot execute UPDATE in a read-only transaction" each second. It threw `JournalBehindException` once the database was writable.

**Cause.** The failure of the update that records the loss replaced the report.

**Fix.** `OrderTable.recordLoss` adds the gateway and its `lost_sequence` to that failure, and keeps the SQL state. It costs nothing.

**Rejected.** Throwing `JournalBehindException` at once. A read-only server can be a standby that lags, and `skipSequences` can refuse a number that is not recorded.

**Test.** `OrderRelayTest.reportsALossThatTheDatabaseRefusesToRecord`.
