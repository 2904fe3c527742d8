# A command shortened an application's retention

**Found by** an independent reading of the payment commands, and then reproduced in a test.

**How it showed.** An application set a long retention. A client without one, as in every `transfer` command, compacted the same journal, and a paid key was then unknown.

**Cause.** The retention was an option of the process, and each compaction applied the present one.

**Fix.** The header of format 3 stores the retention, and a client that sets none keeps it. Its conversion of an older format drops no key, and stores the default until the application opens the journal again.

**Cost.** A changed retention compacts the journal once.

**Test.** `RetentionTest`.
