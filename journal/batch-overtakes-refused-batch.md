# A batch overtook one that the core had refused

**Found by** an independent test that pauses a gateway's replica 19 times during 30,000 transfers, each funded by the one before it.

**How it showed.** Some runs rejected thousands of transfers. In a run on two cores, numbers 6,509 to 6,580 executed one block before the 512 numbers below them, without a failover.

**Cause.** After a pause the intake passes several batches to the core at once. The core refused the first and admitted the next. A session refuses the rest of its round only once the refusal is back on the intake thread, and it kept its queued entries even then.

**Fix.** Once the core has refused a batch, `Batcher` refuses later batches and new entries until no batch is on its way to the core. It also refuses the queued entries of the affected sessions.

**Cost.** Other gateways' entries that arrive in that interval are refused too, and sent again after 200 ms, or 1 s if the replica was not writable. One volatile read for each entry.

**Test.** `BacklogTest.letsNoEntryOvertakeABatchThatTheCoreRefuses`.
