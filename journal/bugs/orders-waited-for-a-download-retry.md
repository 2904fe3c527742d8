# Orders waited a minute for the retry of a download

**Found by** an independent test of [the fix for false clocks](fast-clocks-paid-twice.md).

**How it showed.** A client started from a compact trust anchor during an outage, and got an order that was over a minute old. All its orders then waited for 44 and 53 s after writes had resumed.

**Cause.** That fix makes such an order wait for the omitted epoch records. Their download was a background task, which retried once a minute.

**Fix.** Once an order has asked for the records, the download retries after a second.

**Test.** `retriesTheDownloadSoonWhileAnOrderWaitsForIt` in `RecordDownloadTest`.
