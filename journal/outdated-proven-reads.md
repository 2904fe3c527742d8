# Proven reads lacked final transfers

**Found by** independent tests of the client library and the SQL connectors. While the bank's own replica was behind, a balance after `awaitCheckpoint()` lacked a final transfer and was not stale,
`reconcileBooks` found no difference in books that lacked 20 payments, and `transfer find` missed a transfer.

**Cause.** All took the final height from one replica, which answers status calls in any state. Nothing compared the answer with that height, and a reconciliation ignored the stale mark.

**Fix.** `QueryClient.findFinalHeight` asks a quorum too. A height that only a few claim needs its block's proof, so that a liar cannot make every read stale. The client remembers the height, prefers an answer
that reaches it, and marks any other stale. A reconciliation repeats a stale listing until its timeout.

**Cost.** One status call to every replica, and usually one block proof, for each `awaitCheckpoint()`.

**Tests.** `FaultyReplicaReadTest.includesAFinalTransferThatTheOwnReplicaLacks` and `AccountListingTest.reconcilesNoBooksWithAStaleListing`.
