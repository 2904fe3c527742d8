# Four suspected stalls, tested

**Found by** reading, and by earlier measurements. These tests use simulated time.

| Suspicion | Result | Test |
|---|---|---|
| Two withheld batches of 8,000 entries remove an honest leader for 2 of 10 seeds | Not any more: it stayed for seeds 1 to 10. | `WideAreaAttackTest` |
| A leader that keeps the voters behind its commits is never timed out | Not reproduced. With 7 seats and 13 rotations of the withheld proposals, it was replaced within 2 s. | `LaggingVoterTest` |
| Faulty origins use up the rate of heavy ones | **Reproduced.** A bank that offers 10,000 entries a second gets about 4,600 through its own replica. | `WideAreaAttackTest.carriesALargeBankWhileFaultyOriginsSendJunk` |
| Gateways converge on a few replicas in an overload | **Reproduced** against mock replicas with fixed latencies: all 20 were at the 2 fast ones of 7 after 7 s. [Fixed later](defects-timeouts-and-links.md#gateways-converged-on-a-few-fast-replicas-or-stayed-near-faulty-ones). | `SlowClusterTest.keepsMostGatewaysOffTheTwoFastReplicasAfterTheReceiptTimeout` |

The second test found another fault. After two such leaders in a row, the next honest one was timed out too for 5 of the 13 rotations, and the commit took 6.5 to 7.0 s where the bound is 6 s.
That one is [fixed](defects-timeouts-and-links.md#a-withheld-proposal-removed-the-next-honest-leader).

The three faults are expected failures, and no fix was tried. A replica cannot tell a large bank from a faulty origin before it has checked the entries, and
a gateway cannot tell an overload from faulty neighbours in a small sample.
