# One gateway key ended a replica with its submit streams

**Found by** an independent test of [the limit of 256 streams for each gateway](instances-with-one-key-evict-each-other.md), before its release.

**How it showed.** 256 streams with one key each sent 2 MiB of valid lookups to a replica with a heap of 256 MB. It ended with an `OutOfMemoryError`. With 8 streams it kept running, and so did release 0.4.0, which closes the other 248.

**Cause.** The intake takes the requests once in each batch interval. Until then a stream could queue 1 MiB and one more message. The shared pools counted only incomplete requests and unread responses, so the queue grew with the number of streams. By reading, a bank with many gateways can do the same to 0.4.0.

**Fix.** `RequestQueue` counts the queued bytes of all streams against an eighth of the heap. Beyond that, the largest stream of the largest gateway of the largest bank closes. Its queued requests are dropped at once, and so are those that arrive before it has closed, which would overtake them.

Pausing the streams instead would not bound the queue: each may already have been asked for one message of 1 MiB.

**Test.** `RequestQueueTest`.

**Cost.** Each request takes a lock and updates the pool; this was not timed. An evicted gateway opens a new stream and sends its entries again.
