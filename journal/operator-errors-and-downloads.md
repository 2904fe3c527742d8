# Error messages and unread downloads of the operator API

**Found by** an independent test of the operator API. A body with one string of 16 MiB ended a replica with a heap of 256 MB. An unread download made the console's table of changed payments answer 503.

**Cause.** Error messages repeated their input whole, in several copies. The table and the files shared one permit, and a write had no timeout.

**Fix.** A string has at most 1,048,576 characters, a message names an array or object only by its type, and an error response is cut at 4,096 characters.
A download ends after 20 s without progress, and the table has its own permit. The timeout alone would have left the table waiting for a slow reader.

**Cost.** A table and a file can be computed at once, with up to 40 MB each.

**Tests.** `OperatorLimitsTest` and `OperatorServerTest`.
