# A short checkpoint interval timed out honest leaders

**Found by** an independent test of the core.

**How it showed.** One of four replicas had `checkpoint_interval_ms = 1000`, and another was stopped. It timed out the honest leader for `OVERDUE_CHECKPOINT`, and writes paused for 1.6 s.

**Cause.** [The checkpoint timeout](overdue-checkpoint.md) judged the leader by the voter's own setting, on which replicas need not agree.

**Fix.** The timeout uses the larger of that setting and its default.

**Cost.** A committee with a shorter interval everywhere replaces a leader that marks no checkpoint only after 10 s.

**Test.** `CheckpointFloodTest.keepsALeaderWithTheDefaultIntervalBesideAReplicaWithAShorterOne`.
