# Checkpoints stalled the cluster every five seconds

**Problem.** At 45,000 transfers a second with a third of the machine unused, the median latency was 2.4 s. Status samples showed
commits stopping for about a second every five seconds, with many replicas paused at once.

Two causes shared that period.

## Every replica copies and hashes its state at the same moment

With 10 million accounts and Zipf traffic, nearly all 20,000 pages change between checkpoints. After each snapshot a replica copied 80 MB
within half a second, promoted it, and encoded it for hashing through a growing buffer, which made about five times as much garbage.

| Option | Verdict |
|---|---|
| A second ledger that follows commits on its own thread | Executes everything twice, and still needs a third copy for stale reads. |
| Smaller Merkle leaves | By estimate as much hashing, in scattered nodes, and a 40 MB tree. |
| Pages off the heap, recycled | Needs to know when the last reader of a snapshot is gone. |
| Pages share rows of 16 balances; hashing reuses its buffers and does 1,024 pages for each tick | Chosen. The format is unchanged. |

Afterwards, copying rows is 6% of a replica's allocation. Finality comes about a second later.

## Honest origins were treated as withholding

A leader held an origin's batches back for the rest of its view once 11 voters had each fetched any one of them. Ordinary packet loss and
collector pauses reach that within seconds, and a held batch waits 1.5 s for acknowledgements. Now 11 voters must fetch the same batch, the
penalty starts at 250 ms, and the first fetch waits 125 ms instead of 62. On ten real machines these changes together took p99 at
60,000 a second from 2,609 to 938 ms. The two fixes went in together, so their separate gains are not known.

A related failure: a voter that is merely behind in reading its links asked the leader for everything, so the busiest replica sent each batch up
to 30 more times, fell behind itself and lost its view. A voter that misses many batches at once now waits 400 ms longer.

**Wrong guess.** The first suspect was admission control, because gateways saw refusals. They were a symptom.
