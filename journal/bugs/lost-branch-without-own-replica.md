# A lost branch stopped the feed while the bank's replica was down

**Found by** an independent test of the clients. No replica held a displaced branch, and the bank's own was down after the recovery. For the 90 s observed, the saved feed only threw `UnavailableException`, and the displaced events stayed in the books.

**Cause.** The feed presented its receipts only to the own replica, and accepted a request to roll back only from it.

**Fix.** Each answer to a receipt is a verified proof, so the feed tries one replica after another. It rolls back at the request of its own replica, or of more than may be faulty and at least two. A rollback goes to the confirmed final height, whatever height a replica names.

**Test.** `EventFeedTest.withdrawsALostBranchWhileItsOwnReplicaIsDown`.
The HTTP gateway's `rollback` was also produced once with real nodes: the honest replica of one branch lost its disk, and the cursor's certificate exposed the fork. The books were right afterwards. That run is not in CI, because it waits 30 s for the replicas' timeout and needs both branches to have used one view.

**Cost.** If only the own replica holds the branch and it is down, the caller gets a rollback instead of waiting for proofs.
