# Callers shared a submission's futures

**Found by** an independent test of the client library.

**How it showed.** After one caller's `getFinal().orTimeout(...)`, a repeat of the key failed with `TimeoutException`. `ClientRuntime.close()` in a callback never returned.

**Causes.** `getSaved` and `getFinal` returned the futures that hold the library's state. `close()` waited for the end of its own event loop.

**Fix.** Each call returns a copy. `CompletableFuture.copy()` would have wrapped the exceptions that handlers get. `close()` throws on an event loop, like the other blocking calls.

**Cost.** Each call on an incomplete submission keeps a future until the result, so loops poll `isFinalResultDone()`.

**Test.** `SubmissionProgressTest`.
