# A revoked gateway's relay advised another run for ever

**Found by** a code review, and shown with mock replicas. With a recorded loss of orders and a revoked key, each run took 10 s and said to run the relay again.

**Cause.** A recorded loss starts the fence before any survey is read, and the fence repeated every failed survey.

**Fix.** The fence and the session share the test for a refused key. The fence then throws at once, with the loss, the refusal and the next sequence number 0. It costs nothing.

**Test.** `OrderRelayTest.reportsARevokedKeyTogetherWithALoss`.
