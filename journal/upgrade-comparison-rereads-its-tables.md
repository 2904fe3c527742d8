# The comparison of a converted journal read its tables for each window

**Found by** a measurement of the first start with a 0.2.0 journal that had one cancel in 10,000 orders. It took 41 s for 500,000 entries and 123 s for 1,000,000, with four replicas on a shared machine.

**Cause.** Each window of 16,384 numbers with a cancel or an imported transfer searched all tables for sequence conflicts, so that part of the cost was quadratic.

**Fix.** The check reads the tables once, for the numbers of the journal's own submissions. It searches again only for a window in which the log has another entry than the journal's transfer under such a number, and that is no cancel. The 1,000,000 entries then took 85 s. Each figure is one run.

**Cost.** Two bits of heap for each compared number.

**Test.** The results are covered by `JournalUpgradeTest` and `JournalUpgradeImportTest`. The cost has no test.
