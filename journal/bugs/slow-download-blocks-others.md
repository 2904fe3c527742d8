# A slow download blocked the operator port's others

**Found by** a reading of the project's records.

**How it showed.** The record said that a stalled download blocks the others for 11 minutes. A write timeout already ended a caller that reads nothing, after 20 s. But one that reads slowly never meets it, and every other download got 503 after 30 s.

**Cause.** There was one permit, which bounds the heap, and a download holds it at its caller's speed.

**Fix.** There are two permits. While a request waits for one, a download may spend 8 s in writes, and is then cut off without its last chunk. A slow caller that delays nobody is left alone.

**Rejected.** One permit with that rule: two honest callers on slow links would keep ending each other's downloads. Writing each download to a file first: callers could fill the disk.

**Test.** `OperatorServerTest.servesADownloadBesideCallersThatReadSlowly`.

**Cost.** A second download can take about 100 MB more heap, by the bounds of its list and its cache.
