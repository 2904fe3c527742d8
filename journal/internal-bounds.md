# The bounds and timeouts of 0.4.0

Up to 14 replicas and any gateway can be malicious, so no sender may decide how much memory or work another machine spends. Every queue, buffer, message and proof therefore has a bound for each sender, and a stated behavior beyond it. [The review of these bounds](library-review.md) and [the defects](defects-shared-resources.md) show what happened where one was missing.

This entry lists the values together, so that they can be compared. The constants in the code decide, and [the manual](../docs/limits.md) has those that a user can meet.

A *party* is a bank's gateways or its admin, for a call with a valid token, or else the remote address. Beyond a *shared* limit the party that holds most loses a connection or call
of its gateway that holds most. There, all addresses without a token count as one party. A *burst* is the amount that may arrive at once.
[The protocol](../docs/protocol.md#batches) defines the *origin*, the *weight* and the *cost* of a batch, and when a batch is *due*.

## Each peer: transport

| What | Limit | Beyond it |
|---|---|---|
| Connections | One for each peer. Each bank may connect two observers. | The older connection, or the new observer, is closed. |
| Incomplete handshakes, of all peers | 256, each for 15 s | Closed. Members are still dialed. |
| One message | 16 MiB | Dropped. |
| Waiting to be sent | 4 MiB each in the control and batch [lanes](../docs/network.md), 16 MiB in the other two | Further messages are dropped. |
| Sent and unacknowledged, or received and not decoded | 5.4 MB each in the control and batch lanes, 22 MB in the other two | The sender waits. Segments beyond the window are dropped and counted. |
| Decoded, not processed | Control lane 64 KiB, others 512 KiB | Decoding pauses. Lanes with a backlog get equal shares of bytes. |
| The two buffers above, of all peers | 512 MiB, or a quarter of a smaller heap | The connections of the bank that holds most are closed. |
| Requested data, while half of the seats' links have a queue | A rate for each bank, which falls until the queue ends, to 512 KiB a second | The data waits. |

## Each peer: rates

| What | Limit | Beyond it |
|---|---|---|
| Messages on the control lane | 10,000 a second, in bursts of 100,000. A proposal counts once more for each 1,024 outcomes. A correct peer sends about 5 for each block. | Dropped and logged as rejected, and reading pauses. |
| Certificates that may tell nothing new: an obsolete justify, reports, committee changes, possible evidence, unknown own votes, second signatures | 50 a second, in bursts of 1,024. A correct peer repeats a document twice a second, only while it is missing. | Dropped, and logged as rejected. |
| Pings, proposal requests, and block and relay requests of an epoch change | 50 a second, in bursts of 256. A correct peer sends 2 pings a second, and at most one request for each block. | The same. |
| Acknowledged and requested batches | 100,000 a second, in bursts of 131,072 | The same. |
| Answers to batch requests | A cost of 200,000 a second for all peers: the leader first, then equal shares. 1,024 waiting for each. | The answer is delayed, or the request dropped. |
| Repeating the uncommitted batches to a new connection | Once a second, in bursts of 4 | Delayed. |
| Requested headers, blocks and state | 32 MiB a second, in bursts of 64 MiB. A request counts as 128 KiB more, a header as 1 KiB, an unknown block as 16 KiB. Content counts as half of its whole block, and as a quarter on a frozen replica. | The answer is delayed. |
| Unanswered requests for those | 8. The replica reads for 8 requests at once, and the peers take turns. An answer ends with the item that reaches 4 MiB. | The request is dropped. |
| Bulk data, beside 4 MiB a second of own batches | A rate for each bank, which about halves each second in which half of the seats' links have a queue or overflow one, to 512 KiB a second. The first 2 MiB after 4 s without any are exempt. | Requests for blocks are refused. |
| Requests for whole blocks, at a replica that is [busy with its votes](../docs/protocol.md#catching-up) | One a second | Refused. The peer asks another. |
| Invalid messages | 4 a second, in bursts of 20. Long ones count more. | Until the peer is within the rate it is ignored and counts as unreachable. Its connection is closed every 2 s, which discards its backlog. |

## Each peer: memory

| What | Limit | Beyond it |
|---|---|---|
| Uncommitted batches that the peer has sent as their origin | `maximum_pool_bytes` of unpacked groups, in at most 1,024 batches. Any uncommitted batch expires after 100 [timeout units](../docs/protocol.md#leaders), normally 30 s. | The batch is dropped. A gateway retries. |
| Its batches that were fetched from other holders | The same amount for those that `f + 1` seats have acknowledged, and again for those that are due | The same. |
| Batches that its proposals name | Twice `maximum_pool_bytes` | The same. |
| Missing batches that a leader has named | 4,096 | Its oldest is forgotten. |
| Acknowledged batches | 32,768 | Its oldest is forgotten. |
| Queued proposals of a leader | 256, or 4 MiB of payload, or 2 decisions | Its lowest is dropped. |
| Votes of a seat | 256 for certificates, 256 as evidence | Its oldest is dropped. |
| Reports of a seat | 1, and 1 of its fresh machine, with at most 64 branches | Ignored. |

## One replica

| What | Limit | Beyond it |
|---|---|---|
| Remembered peers | 1,024 | Disconnected ones without a seat are forgotten. |
| Batch | 8,192 entries | Invalid. |
| Block | 16,384 entries, less 32 for each batch | Invalid. |
| Replay block | 32,768 entries | Invalid. |
| Blocks without a certificate | 64 | The leader and the voters wait. |
| Uncommitted blocks | 256, and in a replay at least 48, by the heap; each of up to 5 MB | The same. |
| Committed batches that are still served to voters | A cost of 131,072 | The oldest is dropped. The voter fetches the block. |
| Missing batches | 32,768 | Further ones are requested later. |
| Fetched headers without their blocks | In a catch-up, one window: eight times `snapshot_sync_distance`, between 128 and 32,768. In an epoch change 1,048,576, about 400 MB. | A longer catch-up reads the headers twice. An epoch change drops the oldest. |
| Requests for the missing batches of a block | 40, and two for one block | The block is fetched whole. |
| Requested blocks that are not stored yet | 40 requests of about 16,384 entries, or as few as 8 while most answers are slow outside a recovery, each repeated at most once; 2 to 6 for each peer, by its latency. 16 MB for a backfill of signatures. During a backfill, half that size, and 32 MB for the backfill. | Requested later. |
| Cached content-only blocks | 256 MiB, or a sixteenth of a smaller heap | Read from the disk. |
| Blocks read ahead of a rollback, a catch-up or a replay | 32 MiB | Read on demand. |
| Copies of the ledger during an epoch change | Two, which share unchanged pages, and up to 256 derived replay blocks; fewer below a heap of 7 GiB, but at least 48 | The replay stays that far ahead of the commits. |
| A ledger's [table of ids and references](#the-ledgers-table-of-ids) | 36 MiB, and up to 297 MiB for 256 full uncommitted blocks. A recovery adds 72 bytes for each entry of the winner and of the replay, each up to a sixth of the heap. | The replay of a longer winner starts once that is committed. |
| Deferred entries that a replay keeps in memory | 262,144 | Read from their blocks in each retry pass. |
| Heights proven below an incomplete backfill | 65,536 | The epoch change waits for the backfill. |
| Snapshots retained for downloads | One for each peer, 4 in all; for 15 s after their last use, and at most 5 min plus 1 ms for each account page | A new download shares the newest retained one. |
| Manifests of one snapshot attempt | Two from each seat; each is abandoned after 3 request timeouts without 1 MiB of new chunks, or 2 raised ones. A failure with a timeout of 112Δ or more ends the attempt. | The replica fetches blocks instead, for at least twice as long as the attempt took. |
| Timeout of a request for headers, blocks or state | 7Δ. A late answer that no other peer preceded raises it to three times its latency, at most 448Δ. For blocks and state, expiries at `f + 1` seats quadruple it, to at most 112Δ. Whole blocks may also take half of their age, up to 5.5 s for 16,384 entries. | Another peer is asked. |
| Proofs of misbehavior | One for each newly proven key | Dropped before any signature check. |
| Proofs in an epoch record | Two for each seat | Invalid. |
| Epoch records in a new receipt, proof, proposal or trust anchor | 8 | The file has their hash, and a [records file](../docs/audit.md#trust-anchors) has them. |
| A gateway's download of the records that its anchor omits | For each replica 5 s, plus 20 ms for each record | The next replica is asked. |
| Blocks fetched under certificates of closed epochs | In each run and epoch 8 GiB or 131,072 headers, and then an eighth of that for the receipts that each bank presents; half of the requests | No more are fetched. |
| Certificates of the abandoned blocks that a seat cites | 64 for each seat; 4,096 writes for each seat in a run and epoch | One that is not in the seat's signed list is dropped first, and a relayed one is kept only if it is in that list. Further changes are only in memory. |
| Validated, abandoned blocks that a seat names | The 256 highest of the epoch, and for each seat the 256 lowest above the height that it has cited | Others are dropped, and a new disk gets one only if a seat cites it. |
| Cited blocks that are not stored yet | For each sender 8,192, 16 downloads at a time and one retry. Each needs a prepare certificate of this epoch. | Left to another sender. |
| Answers with cited certificates | For each peer, two in a gossip interval | The request is repeated. |
| Own commit certificates that the chain is not known to extend | 64 | The oldest is dropped. |
| Conflicting certificates under examination | 128 of the current epoch and 128 of closed ones, for 30 s | The oldest is dropped. Gossip brings it again. |
| Certificates that the chain has not reached | 64 | The highest is dropped. |
| Late commit certificates | 256 stored, 64 waiting for their blocks | Those that a higher one covers or whose blocks are missing are dropped, then new ones. |
| Committee changes and waivers of an epoch | 16 of each | Refused. |
| Log lines that wait for their reader | 8,192 | New ones are dropped and counted. |

## Gateway API

| What | Limit | Beyond it |
|---|---|---|
| Connections | 32,768, or half of the file descriptor limit; a quarter of that for each address; both shared | Closed. |
| Idle or silent connection | 5 min without a call, or 80 s without an answer to a ping | Closed. |
| Open calls of a connection | 128 | Further calls wait. |
| Pings and cancelled calls of a connection | A ping every 10 s, and 10,000 cancelled calls a minute | Closed. |
| [Single-stream connection](../docs/gateway-api.md) | One call, started within 20 s; 1,024 further streams, each refused; 60 s without input; 64 unread acknowledgements; 2 pings within 10 s of another, with no response in between | Closed. |
| Request | 1 MiB; 4,096 entries in groups of up to 256, 4,096 ids and as many references, 1,024 blocks, 256 admin entries; 8,192 elements and bytes of unknown fields, counted before parsing; no protobuf group and no compression | The call fails. |
| Duration of a call | 10 s for the request, except on a submit stream; 5 min without reading a response, except on a single-stream connection | `DEADLINE_EXCEEDED` |
| Open calls of a revoked or replaced key | 1 s; 10 s for a submit stream, which only answers its pending entries | `UNAUTHENTICATED` |
| Incomplete and waiting requests | An eighth of the heap for single-stream connections, and another for the rest; shared | `RESOURCE_EXHAUSTED` |
| Unread responses of unary calls | A quarter of the heap, shared | The connection closes. |
| Open calls other than submit streams | 256 for each party and method, shared. Once 512 have no token, 4 for each address and method. | `RESOURCE_EXHAUSTED` |
| Threads for reads | 2 for calls with a token, 2 for the others, half of the cores for feeds (2 to 8), 1 for repeats | The parties take turns, also between the blocks of one `FindPayments` call. |
| Receipts of one `FindPayments` call | 32 MiB | `INVALID_ARGUMENT` |
| Warnings of gRPC in the log | One line in 5 s, without a stack trace | Counted in the next line. |
| Submit streams | 8 for each gateway, 16,384 in all, shared | The gateway's oldest, or one of the largest party, is closed. |
| Gateways of one replica | Twice those of the median bank, and at least 64. Above 250 Mbit/s to its peers, 1.4 times those, or 1.1 equal shares of the reachable seats. | Those of other banks are served, and asked to move. |
| Unprocessed requests of a stream | 1 MiB | The replica stops reading. |
| Unread responses | 32 MiB for each stream; in all 256 MiB, or a quarter of a smaller heap, shared | The replica stops reading, then closes the stream. |
| Saved blocks whose final proof is still to be pushed | 256 | The lowest is dropped. Its gateways ask for it. |
| Unread responses of a closed stream | 32 KiB, or 512 KiB for a feed, for 5 s | The connection closes. |
| Pending entries of one gateway | 65,536, and 16,384 repeats. A group is taken whole if its first entry is within this and the next limits. | `OVERLOADED` |
| Pending entries with one id | 64 | `OVERLOADED` |
| Batched entries of all gateways | Those answered in the last 1 to 2 s, from 256 to 131,072; at least 24,576 while receipts take under 1 s. Each bank keeps an equal share, and each gateway an equal part of that. | The entry is queued. Banks, and then their gateways, take turns by the entry. |
| Batched entries that a quorum has not acknowledged | What it [acknowledges](../docs/network.md#overload) in its round trip and 380 ms, at least 32; and the rate of a full uplink | The entry is queued. |
| Uncommitted admin entries of one bank from `SubmitGovernance` | 16 | A later call submits the others. |
| Queued entries | As many again, from 2,048 to 65,536, or the latter while receipts take under 1 s; for 2 s each; 262,144 with the batched ones. Each bank keeps an equal share of both, and only its longest queues are refused. | `OVERLOADED` |
| Queued entries [after an outage](../docs/gateway.md#after-an-outage) | 65,536 and each gateway's share, for 2 s from the end of the outage | `OVERLOADED` |
| Batched entries after an outage | 512 before the replay commits; then 128 in the first batch interval, doubling; 24,576 in all, or the usual limit if that is higher | The entry is queued. |
| Waiting `lookup_ids` | One for each 800 bytes of heap; 32,768 for each bank regardless | `OVERLOADED` |
| Reads during a recovery's backlog | Two batches a second for each feed, for at most three times the outage, or 60 s; no block for `lookup_ids`, for at most 30 s | They wait. |
| Outlines of recent blocks, for the receipts of repeats | 24 MB | An older repeat reads its whole block. |
| Used ids that are batched with the new entries of their group | One for 16 new entries of the stream, in a burst of 256 | `MIXED_GROUP` |
| Pending repeats of all gateways | 262,144; each bank keeps 8,192 | `OVERLOADED` |
| Time without an answer | 8 s for a batched entry or a repeat, or until a block skips it for another reason than its deadline | `EXPIRED` |
| Event feeds of one party | 16, shared, with 16 MiB of unread batches beyond 512 KiB each | `RESOURCE_EXHAUSTED` |
| Batch of a feed | 2,048 reversals; or up to the block that reaches 2,048 events, 65,536 entries or 64 blocks | The next batch continues. |

## Client library

| What | Limit | Beyond it |
|---|---|---|
| Response | 64 MiB and 1,048,576 elements, counted before parsing | The call fails, and the client fails over. |
| Non-final submissions | 1,048,576, each with about 0.7 KB of heap, or 1.1 KB once it is saved | `submit` throws. |
| Open orders that an order relay sends at once | 32,768, and as many cancels | The others wait in the table. |
| Entries in flight on one stream | From 64, or 1,024 for a [busy client](#client-failover), up to 65,536. Above 1,024 it shrinks while the latency has risen by 150 ms. | The others wait in the client. |
| Entries sent again while a slow replica still has them | One for ten receipts, in a burst of 256 or twice those in flight | The others are sent again after twice the latency of the next replica, or after 9 s. |
| Entries resent beyond the send window after `REASON_EXPIRED` | 4,096 every 2 s, first those that no gateway limit has deferred | The others wait for a later request. |
| Commit certificates of final receipts | 32,768 for each runtime, at least one for each client | The oldest is dropped. |

## Operator API

| What | Limit | Beyond it |
|---|---|---|
| Connections | 256 | A new one closes the oldest one that waits for its caller. |
| Duration of a request | 60 s to send it, and 10 min to answer it; 20 s for each write of a download | Closed. |
| Request body | 16 MiB, 524,288 JSON tokens, and 1,048,576 characters in a string | Status 413. |
| Requests in progress, except `/livez` | 4 `GET`, 2 `POST`, and one body above 64 KiB | Up to 32 of each kind wait for 30 s. The others get status 503. |
| Downloads of changed payments | One file and one table of the console at a time, each with 100,000 payments | A second one gets status 503 after 30 s, and a larger one status 400. `transfer reversals` has no limit. |

## Storage

| What | Limit | Beyond it |
|---|---|---|
| Block or document | 64 MiB, and 254 bytes for a document's name | The write is refused. |
| Signer state | 2,011,136 bytes | The write is refused. |
| Queued writes | 64 MiB, or four sealed segments without a table | The writer waits for the disk. |
| Blocks of a fork, with their trees, for feeds and receipts | An eighth of the heap, until 8,192 blocks after the winner | Blocks are evicted. |
| Block caches | 8 MiB of written and 8 MiB of read blocks, and 128 MiB of the 64 heights above the committed tip | Blocks are evicted. |
| Index cache | 256 KiB for each table; at most 3 tables for each power of 4 segments, once merged | Pages are evicted. |
| Index in the data directory | About 3% of the log, and [much less with an archive](../docs/storage.md) | |
| Tables of the payment index in the heap | One open and four unsaved, each up to about 25 MB | The writer waits for the disk. |
| Filters of the payment index | 2.9 bytes for each key, up to three shared filters of 64 MiB, and 0.5 GB while the largest runs change, outside the heap. The retention [bounds the keys](../docs/operations.md#the-payment-index). | An alert. |
| Download of the payment index | One run at a time, with 8 MiB requested or unwritten | Requested later. |
| Damaged blocks that are fetched again | 256 for each attempt | Requested later. |
| Blocks that are fetched in place of an unavailable archive | 256 MiB, until a file moves there again, or a scrub starts while the bucket that `BUCKET` names is usable | Unavailable until the archive is back. |

The signature checks of batches that the replica keeps have no rate: the pool's quota and each origin's equal share bound them. A party with many addresses
gets the limits of each, so expose the gateway port only to the members' networks.

## Client failover

The client signs whatever is waiting as one group of up to 256 entries (`setGroupLimit`). Above 25 requests a second it sends one each 40 ms (10 ms if it is busy), or as soon as a group is full.

A client with over about 1,000 transfers in a second is *busy*: for the next 10 s it spreads its groups over the replicas of its site,
and over further ones until each has about 750 a second.

| Event | Reaction |
|---|---|
| An entry has no receipt for 3 s, or for up to 9 s if all replicas are slow | Fail over, and avoid that replica for 10 s to 320 s. While the others commit quickly, the next two replicas get 1.5 s each. |
| An entry waits over 750 ms, or the replica reports that lag, and half of the probed replicas are clearly faster | The same. A busy client also compares its streams with each other. |
| The replica reports that its machine is slower than most, or that it has too many gateways | Move to the nearest replica that has capacity and does not lead. Stay if none is within 200 ms. |
| The replica reports over 32 queued entries, and over a quarter of those in flight | Send that many fewer. A busy client whose entries then wait for over 1 s adds a stream for each 2,048 of them. |
| That keeps a backlog of over 4 s from shrinking for 3 s, and half of the probed replicas report a much shorter one | Fail over. [During a backlog](backlog-order.md), the entries in flight stay with a replica that still delivers receipts, for up to 6 s. |
| Invalid data, or a refusal that is not retryable | Fail over at once. |
| Not writable | Send nothing, probe others about every 1.5 s, and move to a writable one. |
| A retryable refusal | Pause for at most 1.5 s, and halve the entries in flight. Fail over after 9 s of that. |
| `READ_ONLY`, the wrong import phase, or "not found" for an expired order | Believe it from `f + 1` replicas. |
| A receipt or horizon that only a closed epoch certifies | Ignore it. |
| Two records that close one epoch differently | Stop, also after a restart. Start again from an anchor that closes this epoch. |

Failover follows `setFailoverOrder`, and then the measured distance. A slow replica's receipts still count for 9 s, while its entries go through the next one too, [within a budget](#client-library).
A client returns to its own bank's replica once that has caught up.

Every second the library asks another bank's replica about its non-final blocks, and every 5 s it presents a receipt there.

A revoked gateway or a suspended bank gets a reversal proof without a current receipt once `f + 1` replicas say so, and another if the entry executes later.

After a recovery, the library asks about displaced receipts when the backlog has drained, or after at most 30 s. It then sends their ids without a window. It leaves a replica that has not answered them in 16 receipt timeouts, or in one without any receipt; each such failover doubles both, up to 16 times.

## Feeds and reads

**Failover.** The feed leaves a replica that refuses, is excluded, is in an older epoch, is behind for 2 s, or does not advance for 15 s.
If its replica is silent for 1 s, or the newest block is 0.9 s old (1.5 s in a final feed), it probes up to five others, and moves to one that answers or is 16 blocks ahead. It also leaves a replica that reports a slow machine.
Passing displaced blocks counts as advancing, if a decision lists them or the replica proves them.
The feed probes your own replica every 5 s, or after a minute if that one stalled without saying so, and returns when it is current. After 30 s without a confirmation it also returns if that replica is stale, slow or lagging, and stays until it has been checked. `atBank` names one replica and turns failover off.

**Missing branches.** The cursor holds its block's certificate, and a replica takes that as evidence, like a presented receipt. Replicas gossip such certificates and fetch
the blocks, so every feed gets the reversals. A replica refuses while it lacks a block that the feed needs. If every replica refuses, the library builds the reversals from its own receipts, and continues from the final height with `mayRepeat`.
If your own replica has found too few culprits for 30 s, those proofs pass only `verifyWithoutCulpritBound`.
A feed has the receipts of the newest 16,384 events that it has delivered itself. If it needs others, as after a restart, `readBatch` throws `LostBranchException` until the application handles it. The new feed delivers the surviving events above that height again.
Of blocks that no replica holds, a feed reverses only the transfers that it has delivered, so a final feed reverses nothing.
If a recovery happens while the feed is at another bank's replica, the cursor keeps the last certificate from before it, and your own replica withdraws that branch when it returns.
Within an epoch the feed stays on one branch: each batch proves that its cursor extends the previous one and its events.

| Replica | `getAccount` | `getProvenAccount` |
|---|---|---|
| In an epoch change | The last checkpoint, stale | The same. A checkpoint of a closed epoch counts only if a quorum of the new committee names it. |
| Without a quorum | The committed state, stale; refused if the banks that it cannot reach form a quorum | The highest checkpoint of any replica, stale if that one lacks a quorum too |
| In an older epoch than the caller | Refused | The highest checkpoint of any replica that counts |

Until an epoch has its first checkpoint, `listProvenAccounts` and `getProvenLimits` also use the one that a quorum names. An excluded replica's answer counts only after `atBank`.

The lists of reversals and transfers come from another replica if the first lacks a block, or sends fewer than 20 blocks or events a second for 15 s.

## The ledger's table of ids

Used ids and paid references are not under the state root. The store has [an index](../docs/storage.md#the-payment-index) of the committed chain, in which workers look each batch up.
The ledger has a hash table of its newest blocks, which covers what a worker's answer does not.

The table keeps about the last two million keys, and those of all uncommitted blocks. A [recovery's copy](../docs/protocol.md#overlap) keeps the winner's keys in up to a sixth of the heap.
Beyond that, or with an incomplete index, the ledger decides no id until the index has caught up.
It can still follow certified blocks, because their outcomes record each decision.
