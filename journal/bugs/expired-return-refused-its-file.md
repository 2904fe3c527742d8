# The repeat of a paid return was an invalid file

**Found by** an independent test of the clients, on real processes.

**How it showed.** Once the index had dropped a paid return and its original, the unchanged pacs.004 exited with 1 as having no original, and got no results.

**Cause.** The checks for new orders ran for every key that no lookup found. The check of identifiers that are not ASCII had the same mistake.

**Fix.** `PaymentRun.checkNewOrders` ends an expired order as `TOO_OLD` before either check.

**Test.** `RetentionTest.neitherPaysNorCancelsAnOrderBeyondTheRetention` in `cli`.

**Cost.** A message that is over three minutes old and has such an order reads the last final header first.
