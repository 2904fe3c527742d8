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
