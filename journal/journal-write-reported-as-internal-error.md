# A failed journal write was reported as an internal error

**Found by** an independent test of the commands, with a file size limit.

**How it showed.** `transfer submit FILE` printed "internal error" with a `RejectedExecutionException` and "nothing was submitted", although earlier rows could have been sent. More often it printed only "the journal is closed".

**Cause.** The commands did not classify that exception, whose message describes one call. The index did not know why it was closed.

**Fix.** Both exceptions carry the failed write, and the commands print that. The exit code stays 3.

**Cost.** None.

**Tests.** `PaymentFileTest.reportsTheCauseWhenAStoppedClientRefusesASubmission` and `ClientJournalTest.reportsAFailedWriteInLaterLookups`. A test under `ulimit -f` was dropped, because its JVM could not load the native signature library.
