# The HTTP gateway

A core system without Java had to sign groups, verify receipts, follow finality and fail over. The TypeScript example did the first two in 214 lines, against one replica, and had no feed.
`zinnia gateway serve` puts the client library behind HTTP. The Python example that replaces it has 59 lines, and also books the feed through a fork.

## Status codes

Callers treat a 404 or a rejection as "not paid". So:

- A key that is not found is 202, not 404: its payment can be on the way through another instance.
- A saved rejection or cancel is 202 with `UNKNOWN`, also with `wait=saved`, because a recovery can apply the payment. The rule is the commands' own (`WaitOptions.isSettled`).
- The library throws one exception for invalid input and for refused credentials. Unconverted, a revoked key would have made the repeat of a paid order a 400.
- An overload is 503 and not 202, so that a load balancer tries another instance.

The first version reported a reference that was paid with another amount as 409 alone, but as a plain `DUPLICATE_REPAYMENT` in an array. A fault run found that. The row is now `CONFLICT`.

## The server

Netty's HTTP/1.1 codec and Jackson's streaming parser were dependencies already. The operator API's server has a thread and a connection for each request, so it was not reused.
A single payment has no thread: it is parsed on an event loop, and the library's future completes it. Reads block on virtual threads, and bulk requests and feeds on their own.

A small body needs no accounting, because a connection has one request in progress and connections are bounded. A large one is charged to one budget as its bytes arrive, not by its
`Content-Length`, so a caller that only announces a body holds nothing. Submissions outlive their requests, so they have a limit of their own.

The cursor is the library's, in gzip and base64. The checksum matters more than the size: a truncated protobuf message can parse as an earlier position.

## Measurements

`scripts/benchmark-http`: four replicas without WAN delays, one gateway with a heap of 3 GB, and `wrk` share 16 cores of a virtual machine whose other 16 were overloaded.
Each payment is new, has a random reference and a skewed debit account, and waits for finality. No response was other than `APPLIED`. The figures follow a warm-up of at least 30 s.

| Case | Target | Result |
|---|---|---|
| Single requests, 4,000 connections without pauses (one run) | 20,000 a second | 42,300, on 2.4 cores |
| JSON arrays of 2,000, 32 connections (four runs) | 100,000 a second | 192,000 to 212,000, on 3.5 to 4.2 cores |
| Added latency at 21,500 a second (five runs) | p99 5 ms | **Missed:** p50 1.5 ms, p99 6.5 to 7.5 ms |
| Added latency at 1,600 a second (one run) | | p50 0.5 ms, p99 1.0 ms |

The added latency is measured for each request: `wrk`'s time from request to response, minus the time in the library that `Server-Timing` reports. So it includes the kernel and `wrk` itself.
With a temporary second header, the part between the parsed header and the encoded response had a p99 of 2.9 and 4.5 ms, and the rest 5.5 ms.
The likely cause is that one block answers about a thousand requests at the same instant. At about 65 µs of CPU for a request, eight loops need several milliseconds for that, and so does `wrk`.

| Attempt | Added p99 | Kept |
|---|---|---|
| `wrk` with 4 threads and no pauses, whose connections then send in step | 15.3 ms at 23,900 a second | No: a fault of the method |
| `wrk` with 8 threads and random pauses | 6.5, 6.7, 7.0, 7.1, 7.5 ms | Yes |
| ZGC, since G1 pauses for 10 ms every 2 s | 6.1, 6.4 ms | No: too little gain |
| 16 event loops, and one task less for each response | 7.5, 7.9 ms | No |

These ran one after another, not alternately. The profile is flat, with no method above 5%. The next step is to measure with `wrk` on another machine.

With a heap of 256 MB, 3,000 single and 200 bulk connections, and then two of four replicas paused, the gateway answered 202 and 503, had no full collection, stayed below 600 MiB resident, and recovered.
It allowed 1,024 connections, so most callers kept reconnecting, and it settled only 4,800 payments a second.
