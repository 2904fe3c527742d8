# The code read against its libraries, and against its own limits

**Problem.** Tests exercise a library's usual behavior, not its defaults under abuse or its behavior
after a failed system call. Someone who had not written the node, client and storage modules read them for that, and
for every collection that a peer or a caller can grow. [Limits](../docs/limits.md) has the result.

No sources jar of the gRPC version in use was available. `NettyServerBuilder`, `ServerCalls` and `BlockingClientCall`
were read in other revisions of the public repository. The other rows rest on the documented contracts.

## Mismatches

| The code assumed | In fact | Fix | Test |
|---|---|---|---|
| The read queue bounds the memory of reads. | gRPC calls a unary handler only at the half-close, and buffers an unread response. One connection without a token could hold 128 requests of 1 MiB. | A call counts from its headers to its completion. | `limitsIncompleteCallsWithoutATokenAndStillServesABank` |
| | gRPC has no connection limit. The sockets could take the storage's file descriptors. | A handler on the server channel. | `closesConnectionsBeyondTheLimitOfAnAddressUntilOneEnds` |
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
