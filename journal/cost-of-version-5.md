# What the corrections of 0.5.0 cost under steady load

The corrections add work to a transfer's path: a document for each validated block, the accounting of queued requests, and a signed group for each minute of creation. Each bug's file in [bugs](bugs/) has its other costs.

`scripts/benchmark scenarios/growth.json replicas=4 rate=80000 drain_s=5 --node-option=worker_threads=3` ran alternately for both releases, on one virtual machine of 32 cores.

| Pair | Release | Processor time per transfer, µs | p99 to saved, ms | p99 of the feed's lag, ms | Cores that the host withheld |
|---|---|---|---|---|---|
| 1 | 0.4.0 | 23.3 | 578 | 120 | 0.0 |
| 1 | 0.5.0 | 23.8 | 593 | 140 | 0.0 |
| 2 | 0.4.0 | 23.3 | 596 | 116 | 0.0 |
| 2 | 0.5.0 | 24.3 | 598 | 128 | 0.0 |
| 3 | 0.4.0 | 34.9 | 22,807 | 2,312 | 10.3 |
| 3 | 0.5.0 | 37.4 | 39,813 | 647 | 10.9 |

The two quiet pairs suggest 2 to 4% more processor time, mostly on the gateway threads. The changes were not timed one by one. In the third pair both releases were overloaded, and both failed the check that every feed is current at the end.
