# A deferred transfer was reported as an overload

**Found by** a review of the timeout message of a transfer beyond a limit that was not final. It named `REASON_OVERLOADED` on an idle cluster.

**Cause.** The gateway sends the same entry again, which gives the same batch, and no block may repeat a batch of its 256 ancestors. Admission took every refused batch for an overload, and so also refused other gateways' entries at that moment.

**Fix.** The entries of a batch that one of those blocks has are refused with `REASON_EXPIRED`, as they were the first time. Other streams are not affected.

**Cost.** None. As before, that replica admits the same batch again only after 256 blocks.

**Test.** `BacklogTest.reportsARepeatedBatchWhoseEntryWasSkippedAsExpired`.
