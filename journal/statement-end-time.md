# A statement had transfers after its end

**Found by** an independent test of the payment commands: a statement that started shortly before `--to` had up to 98 later rows, which the next day's statement repeated.

**Cause.** It found no final block at `--to`, then waited for a checkpoint, and closed there.

**Fix.** The checkpoint comes first. If no replica then has a block at `--to`, the checkpoint's own verified header must precede it. `transfer find` does the same. That costs one block proof.

**Test.** `FaultyReplicaReadTest.endsAStatementAtATimeThatPassesWhileItWaitsForTheCheckpoint`.
