# A file of duplicates took minutes

**Found by** an independent test of the upgrade from 0.2.0, on real processes. It was a regression of eeb8741f.

**How it showed.** 9,000 UETRs that 0.2.0 had rejected or paid took 390 s under new ids, instead of 13 s. With 88 MiB, which the heap check accepts, the command ran out of memory and wrote no report.

**Cause.** `confirmDuplicates` fetched one receipt at a time, and kept every cancel until the report.

**Fix.** It works in batches of 2,048 rows. A batch fetches its receipts concurrently, and drops its cancels once they are final.

**Cost.** Each batch of failed UETRs waits for its own finalities.

**Test.** None in CI, which has no timed tests. On real processes the 9,000 paid UETRs now take 18 s.

**Failed attempt.** Batches alone, also of 512 rows, still exhausted 88 MiB, because finished submissions stay in memory. Rows that need a tombstone therefore count another 8 KiB each. Without that heap they stay `PDNG`, and the command prints the size and writes its report.
