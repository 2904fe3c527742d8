# Tests failed now and then if one replica lagged

**Found by** CI, in `SubmitStreamTest`. The others were found by reading the tests, and with a build in which one node gets every peer message 500 to 1,500 ms late.

**How it showed, and its cause.** Each test waited at one replica and then relied on another.

| Test | What it assumed | Fix |
|---|---|---|
| `SubmitStreamTest` | Node 1 knows a gateway whose registration node 0 has committed. | `Gateways.registerGateway` waits for the commit on all nodes. |
| `ForkTest`, `CommandsAcrossForkTest` | The honest replica of a branch has a payment whose receipt came from a faulty one. The test then replaces the faulty disks, so the branch was lost and no reversal appeared. | `ForkedConsortium.runBranch` waits until the honest replica has the branch's highest block. |
| `GatewayServerTest` | A node has a checkpoint after `awaitCheckpoint`, which returns without one after 10 s. | It waits for the node's checkpoint. |
| Every user of `TestCluster.startAllNodes` | An active node keeps up. It needs only a quorum for that state, and can lack its connection to the leader for another 200 ms. That this caused the lag in CI is inferred, not measured. | It waits for all connections. |

`FeedConnectionTest` had another race, which a run of CI on an overloaded machine showed. It read 100 batches from mocks that send 200 and then nothing. A feed joins the batches that have arrived, so a slow reader used up a stream in a few reads, and waited 15 s for the next. A pause of 100 ms before each read reproduced the timeout.

**Tests.** `ForkTest` and `CommandsAcrossForkTest` failed with a delay of 700 ms at bank 0. No product code changed.

**Failures that were no race.**

- An instance of `BankFaultTest` exited once, with a `NoClassDefFoundError`. The build's `target` directories had been deleted during the run. The test now prints the log of an instance that has exited.
- With 1,500 ms, the two honest replicas of `LaterEpochProofTest` each decided a successor alone. Five of its seven replicas are faulty, which is beyond the bound for one successor, so the test needed messages to arrive within a view's timeout. [It no longer does](two-tests-depended-on-timing.md).
- With 1,500 ms, the feed of `GatewayServerTest` stayed at another replica, and an audit advanced its cursor. That is correct, and [the test was wrong](feed-test-assumed-a-fast-restart.md).
