# The HTTP server cut off or refused valid requests and keys

**Found by** an independent test of public bug reports and specifications.

| How it showed | Cause | Fix |
|---|---|---|
| At the connection limit, an upload was closed beside 1,000 idle connections. | The oldest connection without a running handler closed. | The longest idle one closes first. |
| With 1,024 file descriptors, 1,100 idle connections blocked `/livez`. | The connection limit followed only the heap. | It also follows the descriptors. |
| `HEAD` got 405, and a target in absolute form 404. | The router knew neither. | It serves both. |
| Of 200 pipelined payments, 9 got a response. | The server decoded all requests of a socket read, and Netty's codec allows 128. | `RequestDecoder` pauses while a request is open, so the others also cost no objects. |
| A matching P-521 key was called that of another certificate. | The test handshake's BoringSSL client does not offer that algorithm. | The JDK's client does. |

**Tests.** In `HttpServerTest`: `closesTheLongestIdleConnectionInsteadOfAnUpload`, `keepsTheConnectionsBelowTheLimitOfFileDescriptors`, `answersHeadWithoutABodyAndAcceptsAnAbsoluteTarget`, and `answersPipelinedRequestsInOrder`, now with 5,000 requests. `HttpGatewayTest.acceptsATlsKeyOfP521`.

**Cost.** At the limit, each new connection scans the others.
