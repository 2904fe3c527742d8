# Finality for every block

## Problem

`FINAL` survives 18 faulty replicas of 31, but it came only with a checkpoint, every 5 s, and the client library polled for it once a second.
A bank that must answer within a payment scheme's timeout could not wait for it.

## Options

| Option | Verdict |
|---|---|
| A checkpoint at every block | Each needs the state root, which hashes the changed pages of 10 million accounts. Not tried. |
| One round of `s` votes | Unsafe: with six reports missing, a decision cannot tell which tip had 25 votes. |
| The same two rounds without a state root | Chosen. The statements, reports and decision rules stay as they are, and gateways of version 0.1.0 accept the zero root. |
| Confirming only a certificate above the highest, as checkpoints did | Six liars who attest alternate heights to alternate halves make heights miss a confirmation. `SelectiveAttestationTest` fails with it in one of three seeds, with a lag of 16 blocks against a limit of 14. |
| Gossiping every `ATTEST` certificate | 1.7 kB more in every status. It is sent only once finality lags by Δ. |
| Pushing a certificate and a path for each receipt | The stream sends one whole block proof for each block instead. It is encoded once for all streams, and a client runtime verifies it once for all its gateways. |

## Numbers

From the commit of a block at one replica to its finality there, in **simulated** time: 31 replicas with the default configuration, one-way delays of 1 to 150 ms,
syncs of 1 to 8 ms, no loss, and computation that takes no time. Each range covers three seeds of 20 s, about 240 blocks each.

| Case | Each block: median / maximum, ms | The next checkpoint: median / maximum, ms |
|---|---|---|
| No fault | 245 to 255 / 270 | 2,425 to 2,625 / 5,375 |
| Six replicas down | 310 to 345 / 370 | 2,590 to 2,830 / 5,510 |
| Six down, and one broken link among the other 25 | 385 to 410 / 665 | 2,690 to 2,865 / 5,655 |

None of these runs reported a delay, which takes 1,200 ms. These figures say nothing about the cost on real machines: two more signatures, two
certificate checks and up to two syncs for each block, and one more message for each gateway and block. `final_latency_ms` of the testbed measures that.

## What it broke

Much code assumed that a final receipt implies a checkpoint above it.

- A statement just after a final payment omitted it, and a proven balance could be refused because no checkpoint existed yet. The commands now wait for the checkpoint.
- A stale `GetGateway` reported the final height with the checkpoint's state. The testbed's check of stale reads found that.
- A replay's blocks are attested too, but served as final only once it ends. Otherwise a feed could deliver a replayed credit before the reversal that precedes it. This is by reasoning; no test showed it.
