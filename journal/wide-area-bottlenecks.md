# Bottlenecks on a real network

[Performance on a network](../docs/performance-network.md) has the method and the final figures. Each row here is one run.

## 31 replicas on ten machines at 60,000 a second

| Commit | Change | Saved a second | p50 | p99 |
|---|---|---|---|---|
| c7e1b96 | Library verifier, one thread for each replica | 8,545 | 69 s | 79 s |
| 9c00c75 | The same, repeated by mistake | 8,349 | 54 s | 58 s |
| a08fceb | Fixed-key verifier | 59,444 | 1,788 ms | 10,396 ms |
| b92091d | 3 workers, Parallel GC with a 1.5 GB young generation | 59,974 | 644 ms | 3,508 ms |
| b92091d | Warm-up of 60 s instead of 30 s, no profiler | 59,488 | 541 ms | 2,609 ms |
| 0da9b1d | Short origin penalty, later batch requests, sliced checkpoints, warm-up ramp | 59,951 | 499 ms | 938 ms |

The first two runs failed the liveness checks, because millions of transfers were pending at the end; no safety check failed.
One more run sent nothing, because its start time passed before the gateways had connected. In the fifth run two of the
93 gateway processes exited with an error and left no records, and in the fork run one did.

- **One thread for each replica was too little on a shared host.** On the machine with four replicas the hypervisor took 1.9 cores. Those
  replicas fell behind and fetched 343 to 420 MB of blocks each. With workers the worst figure was 185 MB, and with the later changes 7 MB.
- **The penalty for late batches hit honest origins.** p99 rose to 2.5 s once in every view and fell at its end. A leader counted all voters that had
  fetched any batch of an origin, and then held that origin's batches for the rest of the view. Retransmissions and pauses are enough to reach
  `f + 1` that way. Requests now count for each batch, and the penalty starts at 250 ms. The fork run (b92091d) predates this fix.
- **Cold JVMs.** At full load from the first second, a backlog of 220,000 transfers took 20 s to clear. With the ramp none forms.
