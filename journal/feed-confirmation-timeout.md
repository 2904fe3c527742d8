# A feed waited for its confirmation without a timeout

**Found by** a review of the read confirmation, and reproduced in a unit test only.

**How it showed.** A feed's confirmation that never completed was never repeated. Its stream then sent nothing, or marked every batch as stale, until the caller left it.

**Cause.** A replica that is discarded, or whose core thread is blocked, does not complete its confirmations. Other reads had a timeout for that, and feeds had none.

**Fix.** A feed's attempt fails after the same 4 s, on the session's clock. The feed then sends batches marked as stale, and tries again.

**Test.** `FeedConfirmationTest`.
