# A restarted feed threw the wrong exception in an outage

**Found by** the simulator, with seed 9102731. No release had it.

**How it showed.** A consumer restarted with a cursor of epoch 1 and without stored epoch records, while it reached no replica. `readBatch` threw `InvalidDataException`, which callers do not retry, instead of `UnavailableException`.

**Cause.** Once every replica has failed, the feed asks whether a recovery has displaced its cursor. That needs the cursor's epoch.

**Fix.** A history that ends before that epoch has no such recovery. That has no cost.

**Test.** `EventFeedTest.reportsAnOutageAfterARestartWithACursorOfAnUnknownEpoch`; `SeededRunTest` has the seed.
