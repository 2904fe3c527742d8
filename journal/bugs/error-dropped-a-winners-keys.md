# An error on another thread could drop a block's keys

**Found by** an independent reading of [the recovery's pipeline](../recovery-pipeline.md), before its release. No run showed it.

**Cause.** `PipelineStage` kept only a `RuntimeException` of a helper thread. After an `Error`, such as a lack of direct memory, the block had left the queue, and the recovery went on without its keys. That replica would have taken those ids for unused.

**Fix.** The stage keeps an `Error` too, and the recovery's thread throws it.

**Test.** `PipelineStageTest.throwsAnotherThreadsErrorAtTheEnd`.
