# A feed repeated a missed branch's reversals after an audit

**Found by** an independent test of what a bank is told after a fork.

**How it showed.** A feed got 40,000 reversals of a missed branch from another bank's replica. Its own replica then started, and was current before it had that branch. The feed delivered every reversal again without `mayRepeat`.

**Cause.** The audit at the own replica had another sum, so the feed went back. Its second pass ended before the branch arrived, and only transfers were marked after that.

**Fix.** Once a feed has gone back, `withdrawal_epoch` marks every later reversal of the epochs that were closed by then. Waiting for the branch was rejected: an invented certificate would block the audit.

**Cost.** A first reversal of such an epoch has `mayRepeat` too.

**Test.** `FeedTrackerTest.marksTheReversalsThatRepeatAfterAnAuditAtAReplicaWithoutTheirBranch`.
