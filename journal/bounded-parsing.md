# Counting a message's elements before parsing it

**Found by** an independent test of the gateway API. One read-only gateway ended all four replicas, with heaps of 512 MB, by eight requests of 1 MiB to each.
Without a token, the same bytes in gzip stopped the reads and new submissions of every bank.

**Cause.** The requests were unknown groups, nested 50 deep. Protobuf keeps unknown fields, at about 200 bytes for two on the wire. The element limit ran after the parse, on the only I/O thread, and exempted submit streams.
The client parsed responses of 64 MiB in the same way.

**Fix.** `BoundedParser` walks the encoded message with its descriptor, and stops at a group or at the limit. Both servers and both kinds of client connection use it.
Requests drop their unknown fields. Neither side accepts compression, and a unary call parses one response.

**Rejected.** `DiscardUnknownFieldsParser` alone: empty elements of known lists expand too, and a client must keep the unknown fields of an event cursor.

**Cost.** One more pass over the tags of each message, not measured. A client in another language must not compress.

**Tests.** `SharedResourceTest` and `OversizedResponseTest`.
