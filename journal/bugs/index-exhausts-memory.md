# The payment index had no memory limit

**Found by** a review of the project's records, by calculation.

**How it showed.** At 60,000 transfers a second and the default retention, the filters need 30 GB outside the heap, and the manual advised 16 GiB in all. In a cgroup of 450 MiB, the kernel killed release 0.4.0 while it opened an index of 5.1 GB.

**Cause.** Every run's filter and page list were allocated in full. Only an alert watched their sum.

**Fix.** [A budget](../index-memory-limit.md) that comes from the machine, and filters that shrink to fit it. The sizing table now has the memory for each retention.

**Tests.** `IndexMemoryLimitTest`, `ReductionPlannerTest`, and three limits in `PaymentIndexerTest.matchesTheModelAfterRandomChanges`. They replace the expected failure in `StoredPaymentIndexTest`, which extrapolated the bytes for each key and so could not show a limit.

**Cost.** None measurable for new keys while all fits, and about 3% for a lookup that finds its key. The limit leaves up to an eighth of the machine and 2 GiB unused, so an index that barely fitted before is now reduced: on 16 GiB with the default heap, from about 700 million transfers.
