# Three formats dropped the stale mark

**Found by** an independent test of the payment commands: without a quorum, CSV and camt.053 statements and the text of `gateway list` looked current.

**Cause.** Only the fields that JSON and text share had the mark.

**Fix.** A statement's basis starts with it, which reaches `AddtlInf`. A CSV file is read without its standard error, so it has a column too. The cost is that further column.

**Test.** `FaultyReplicaReadTest.marksAStaleReadInEveryFormat`.
