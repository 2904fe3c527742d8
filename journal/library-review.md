# The code read against its libraries, and against its own limits

**Problem.** Tests exercise a library's usual behavior, not its defaults under abuse or its behavior
after a failed system call. An independent review read the node, client and storage modules for that, and
for every collection that a peer or a caller can grow. [Limits](../docs/limits.md) has the result.

## Sources

Where the version differs from the one in use, no source of that version was available.

| Subject | What was read | What the code relies on |
|---|---|---|
| gRPC 1.85.1 | grpc-java at `5fda0c7c35` (1.85.0-SNAPSHOT): `NettyServerBuilder`, `ServerCalls`, `ServerCallImpl`, `CallStreamObserver`, `MessageDeframer`. `BlockingClientCall` in another revision. Unlike that snapshot, 1.85.1 parses a unary request only at the half-close, as a test showed. | `flowControlWindow` turns off automatic tuning. The message limit applies after decompression. A call ends with exactly one of `onComplete` and `onCancel`. `request` is thread-safe. |
| Netty 4.2.21 | The sources jar of `netty-transport`: `DefaultChannelPipeline.replace0`, `closeForcibly`, `SingleThreadIoEventLoop.run`. Netty at `0bb88a3e06` (4.2.8-SNAPSHOT): `ByteToMessageDecoder`, `SslHandler`. | A removed decoder passes on its remaining bytes. `SslHandler` reads by itself during a handshake, which times out after 10 s. |
| Amazon Corretto Crypto Provider 2.5.0 | Its repository at `f4169922` (2.6.0): `EvpSignatureRaw`, `verifyRaw`, the provider's constructor. | An invalid signature returns false. A message may have 1 MiB. The Ed25519 key factory is enabled by a property that the constructor reads. |
| Files | Linux man-pages 6.03: fsync(2), rename(2), open(2), fcntl(2). JDK 25 `UnixFileSystem.move`. | A new name needs an fsync of its directory. Only `ATOMIC_MOVE` is a single rename. `O_DIRECT` needs aligned buffers and offsets. Closing any descriptor of a file releases the process's locks on it. |
| JDK 25 | `src.zip`: `sun.net.httpserver.ServerConfig`, `EdDSAOperations.generatePrivate`. | The names of the HTTP server's limit properties. An Ed25519 private key is 32 random bytes. |
| RFC 8032 | Sections 5.1 to 5.1.7. | Decoding, the range of S, and the permitted equation without the cofactor. |
| RFC 9162 | Section 2.1.3.2 as other projects' source code quotes it. The RFC itself was not available. | Both verifiers follow its steps. |
| ISO 20022 | The CBPR+ restriction of the pacs.002.001.10 schema, generated bindings of a later version, and a third party's copy of `ExternalStatusReason1Code`. The base schemas were not available. | Field lengths and the meanings of the reason codes. The status report uses the base message. It does not follow CBPR+, which allows one transaction and requires both agents. |

## Mismatches

| The code assumed | In fact | Fix | Test |
|---|---|---|---|
| The read queue bounds the memory of reads. | gRPC calls a unary handler only at the half-close, and buffers an unread response. One connection without a token could hold 128 requests of 1 MiB. | A call counts from its headers to its completion. | `limitsIncompleteCallsWithoutATokenAndStillServesABank` |
| | gRPC has no connection limit. The sockets could take the storage's file descriptors. | A handler on the server channel. | `closesConnectionsBeyondTheLimitOfAnAddressUntilOneEnds` |
| A request of 1 MiB occupies 1 MiB. | A parsed request waits for a query thread, and an empty element of two bytes becomes an object. A cache key also kept a request's unknown fields. | A unary request has at most 8,192 elements. The key holds decoded values. | `refusesARequestOfManySmallElementsBeforeQueueingIt` |
| 128 concurrent calls bound a connection's work. | The limit on stream resets is off by default. | 10,000 a minute. | None |
| Clients in other languages may use keepalive. | By default the server closes a connection that pings more often than every 5 minutes. The library sent no pings, so a shared channel kept a dead connection until TCP gave up. | Pings are allowed every 10 s, and sent every 30 s. | None |
| Four threads keep `/livez` responsive. | The JDK's HTTP server reads a request on those threads, without a timeout or a connection limit. | Both are set. A stalled client can still hold a thread for 60 s. | None |
| An fsync after reopening the client's journal makes it durable. | After a failed fsync Linux marks the pages clean. A crash between the compaction's rename and the directory's fsync also left the rename volatile. Either could lose a sent entry's record. | Opening rewrites the last frame and syncs the directory. | None; it needs a failing device |
| The set of peers is small. | A bank can sign observer keys without end, and each stayed in six maps. | Disconnected observers are forgotten. | None |

Nothing was found in the transport's reference counts, auto-read and send limits, in the use of
`SslHandler`, in the thread confinement of `StreamObserver`, in the Ed25519 provider, or in the
storage's `O_DIRECT` alignment, renames, file locks and handling of a failed fsync.

## Weaknesses of the protocol code

| Problem | Options | Choice | Test |
|---|---|---|---|
| Liars acknowledge a batch to its honest holders but not to the leader, and the holders end an honest view. | A lower threshold at the leader lets the liars make voters fetch for every block. Signed acknowledgements cost signatures under overload. | Everyone fetches and acknowledges a batch with `f + 1` acknowledgements. Holders wait 2 s instead of 1 s unless every seat has acknowledged. A censoring leader can thus gain 1 s. | `keepsHonestViewsWhenAcknowledgementsAreWithheldFromTheLeader` |
| Valid, useless messages cost their sender nothing. | One budget by message length must admit a leader's 40 certificates a second, and then admits a liar's. | One budget for each kind of work, charged only where the work may be useless. Sync answers are delayed, because a drop would cost a correct peer a timeout. | `PeerBudgetTest` |
| A backfilling replica cannot place a cited block below its lowest height, so an epoch change that needs its vote stalls. | Fetching the headers down to it is linear in the history. | One history path for each height, checked against the lowest stored header. | `BackfillTest` |
| A replica that is down when a late receipt is presented never publishes its reversals. | The payer could repeat the broadcast, but it may be gone. | Replicas gossip their late certificates in turn and fetch the blocks. | `spreadsALateCommitCertificateAndItsBlocksToAReplicaThatMissedIt` |
| The event feed stops with its replica. | Plain failover lets another bank move the cursor past events that it omitted. | Other replicas supply events, but only the first advances the cursor. | `failsOverTheEventFeedAndAdvancesItsCursorOnlyAtTheOwnReplica` |

None of these changes was timed.
