# What the fixes of 0.3.0 cost

Several fixes are on the transfer or recovery path: a pass over each message before it is parsed, batch slots shared by bank, a log sync every 250 ms, sparse account pages, claims, and raised request timeouts.
They were timed together, not one by one, against 35b7ec0f. The runs alternated on one 32-core machine with 31 replicas, and their gateways keep no journal, so claims and aborts are not timed.

| `scripts/benchmark` | Figure | 35b7ec0f | With the fixes |
|---|---|---|---|
| `peak.json duration_s=60`, at 852f6bf8 | CPU for each transfer, µs | 17.1, 17.4 | 16.0, 16.4, 17.4 |
| | Saved a second | 53,376; 52,210 | 56,524; 54,822; 51,936 |
| | p99, s | 13.8, 16.4 | 14.0, 16.9, 31.1 |
| `peak-fork.json rate=15000 duration_s=100 warmup_s=15`, at b4d0b26f | Writes resume, s | 5.2, 5.5, 6.7 | 5.5, 5.9, 6.0 |
| | Backlog cleared, s | 8.5, 8.6, 10.5 | 9.0, 9.3, 10.3 |
| | Cores of the load generator | 2.34, 2.38, 2.46 | 2.51, 2.60, 2.63 |

The first peak run of 35b7ec0f did not end within 240 s, and has no figures. Neither version holds the peak on this machine. Only the client's processor time, 9% higher, is outside the old range in every run; its cause was not looked for.
The peak runs precede the claims and the changes to catch-up.

## With the later fixes

These add confirmed reads, the lock on a justify block, the order of a stream after a refusal, and the random failover sample. The method is the same.

| `scripts/benchmark` | Figure | 35b7ec0f | With the fixes |
|---|---|---|---|
| `peak.json duration_s=60`, at 865b38b9 | CPU for each transfer, µs | 29.9, 17.8, 18.0 | 24.8, 18.4, 15.1 |
| | Saved a second | 24,002; 50,277; 50,478 | 32,258; 48,752; 59,679 |
| | p99, s | 92.5, 26.9, 21.6 | 70.5, 23.0, 7.4 |
| `peak-fork.json rate=15000 duration_s=100 warmup_s=15`, at f93e45a7 | Writes resume, s | 6.1, 5.9, 5.2 | 6.1, 6.0, 6.0 |
| | Backlog cleared, s | 10.5, 9.9, 8.2 | 10.6, 10.0, 9.3 |
| | Cores of the load generator | 2.59, 2.55, 2.40 | 2.68, 2.65, 2.74 |

During the first peak run of each version the host was contended: the virtual processors waited 1,000 and 428 s, against at most 27 s otherwise. In the first fork run of each version, the feeds were not current when the run ended.
Again only the client's processor time, 5% higher, is outside the old range in every run.
