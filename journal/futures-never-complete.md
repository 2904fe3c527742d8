# Futures that never completed

**Found by** an independent test of the client library.

| How it showed | Cause | Fix |
|---|---|---|
| With `setResumePending(false)`, a transfer that executed after the restart stayed open. | Its number was looked up only during the journal check. | `HeldSubmissionCheck` surveys the replicas every 2 s while a held number has no receipt. |
| One held submission stopped the gateway 65,536 transfers later. | Nothing consumed its number. | Once it blocks others, an abort consumes the number. The order stays held, and gets a new number when it is repeated. |
| An `Error` in a listener left other transfers' futures incomplete. | `GuardedListener` caught only `RuntimeException`. | It catches `Throwable`. |

Cancelling the blocking order would have been simpler, but nobody asked for that outcome. A plain lookup of a held number could take another journal's equal entry for its own, so a used number starts the journal check.

**Cost.** The surveys, only while a submission is held.

**Test.** `SubmissionProgressTest`.
