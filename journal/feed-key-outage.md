# An outage of the signing device ended a feed

**Found by** an independent test of the SQL connectors: `FeedRelay.run()` threw `KeyUnavailableException` if the device failed while a stream was opened.

**Cause.** `GrpcFeedTransport` signed its access token itself. Every other call uses `Caller.createHeaders`, which turns the outage into an ordinary retry.

**Fix.** The feed uses that too. It costs nothing.

**Test.** `FeedConnectionTest.isUnavailableWhileTheKeysDeviceIsDown`.
