# A creation time before 1970 paid part of a bulk request

**Found by** an independent test of the HTTP gateway.

**How it showed.** One row of an array had `0001-01-01T00:00:00Z`, the unset time of Go and .NET. The rows before it were paid, and every attempt got only a 500.

**Cause.** The validation checked only for the future. The library refused the early time later, while the rows were being sent.

**Fix.** `Inputs.requirePastTime` has both bounds, for every command, message and request.

**Test.** `HttpGatewayTest.refusesAnInvalidFile`. **Cost.** None.
