# A feed case of `GatewayServerTest` failed now and then

**Found by** runs of the tests on a loaded machine. No log of those failures remains, so that they had this cause is inferred.

**How it showed.** The test stops a bank's replica, restarts it, and expected the first confirmed batch to come from that replica. Twenty runs of the two feed cases passed with twelve busy loops on their three cores. With a restart after 21 s and peer messages that reached that replica 400 ms late, one of three runs failed: the batch came from replica 3.

**Cause.** The test was wrong. After 20 s at another replica, the feed audits its events at the own one in the background. That advances the cursor, and can end before the feed returns.

**Fix.** The test reads until the feed is both confirmed and back, and asserts that only the own replica has confirmed it. No product code changed.

**Test.** `GatewayServerTest.failsOverTheEventFeedAndHasOnlyTheOwnReplicaConfirmIt`.
