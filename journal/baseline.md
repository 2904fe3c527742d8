# Baseline

The first commit on which `steady.json`, `fork.json` and `fork-cross-view.json` all pass is
`5a98d9efa8bbbd64e4455500d3a66c5b75d7b406`. Later versions are measured against it. It verifies every
signature with the library.

Each scenario ran once, with `bin/zinnia-testbed run scenarios/NAME.json --output-dir D`: 31 replica
processes, 4,000 gateways, the reference WAN and 5,000 transfers a second, on one virtual machine with
32 AMD EPYC cores and 125 GiB. Builds and tests ran on the same machine at the time (load average 39
to 67), so the tail latencies are pessimistic. Compare versions in alternating runs, not with this table.

| | steady | fork | fork-cross-view |
|---|---|---|---|
| Sent, all saved | 450,204 | 599,774 | 599,774 |
| Saved a second | 5,004 | 5,014 | 5,000 |
| Latency p50 / p99, ms | 432 / 1,484 | 511 / 4,837 | 460 / 4,604 |
| Longest stall, s | 1.0 | 3.4 | 2.9 |
| CPU for each transfer and replica, µs | 145 | 152 | 127 |
| Load generator, cores | 0.90 | 1.23 | 1.08 |
| Highest resident size, MB | 771 | 1,017 | 983 |
| Evidence an hour, MB | 221 | 226 | 231 |
| Excluded, all malicious | 0 | 14 | 14 |
| Kept / replayed / reverted |  | 34,041 / 41,265 / 1,189 | 26,455 / 49,077 / 912 |
| `detection_s` |  | 0.4 | 0.3 |
| `recovery_s` |  | 4.3 | 3.8 |
| `backlog_cleared_s` |  | 9.1 | 6.6 |
| `resync_bytes`, MB | 0.9 | 16.3 | 15.8 |

## What failed first

The first full-size `steady.json` collapsed: 977 saved a second, a median latency of 125 s, and 33,346
transfers pending after the drain. The replicas had only about 20 of the 32 cores, because the
scheduler gave all their processes one share against other work. A system that is short of CPU should
refuse work and stay live, so the collapse was treated as a defect. A profile of one stalled replica
had 92% of its native samples in the verification of batches from peers. Three causes fed each other:

- Each replica admitted at least 2,048 entries, and 4 more for each gateway. Every replica verifies
  what all 31 admit, so up to 79,000 entries were in flight, and they were admitted again when they
  expired after 8 s. The floors are now 256 and 1; above them the limit follows the commit rate.
- An origin sends a batch again while it stays unordered, and each copy was verified again. The
  transport now skips the digests that it has checked recently.
- Once a commit took over 3 s, each gateway left each replica just before its receipt. Blocks were
  committed for 20 s while no gateway saved anything. The timeout now grows to 6 s and 9 s.

With the first two changes, and still short of CPU, a 50 s run saved 108,160 of 250,487 transfers,
against 1,368 before. That run also restricted the optimizing compiler to a few packages. The third
change and the scheduler's fix came together, so their separate gains are not known.

A wrong guess: that compilation was the cause. With only the C1 compiler the cluster collapsed in the
same way, and SHA-256 took 20% of the Java samples for lack of its intrinsic. Compilation does cost
each replica about 20 s of CPU in its first minute, which is why the warm-up has a backlog.
