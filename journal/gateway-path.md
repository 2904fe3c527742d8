# The gateway path: receipts, finality and failover

## Problem

At peak, 4,000 gateways each send 15 transfers a second into 40 blocks a second. A gateway rarely has
two transfers in one block, so batching within a gateway saves nothing: each transfer is one request
and one response with a block proof of about 2 KB. After a 60 s fork about 2 million receipts are
displaced at once. Up to 14 of the 31 replicas that a gateway can ask are lying.

## Measurements

Thread CPU time, median of five runs on a machine that other work had overloaded.

| Step | Time |
|---|---|
| Sign one entry (library) | 7.7 µs |
| Verify the 21 signatures of a block proof (library) | 814 µs |
| Encode, decode a block proof of 1,690 bytes | 3.4 µs, 2.7 µs (best runs 1.2, 1.0) |
| Find a verified proof by its 258 header bytes | 0.34 µs |
| Build the results tree of a replay block of 32,768 entries | 6.4 ms |
| Encode one result with its path from that tree | 0.31 µs |

With 7 replicas, 800 gateways and 12,000 transfers a second, the client's event loops used 86 µs for
each transfer, 21 of them in the kernel, WAN emulation and recording included. The load average was
about 65 on 32 cores. The Java profile was flat: no method had more than 4% of the samples.

## Decisions

Only the chosen designs were built. The figures for the others are derived from the table.

- **The proof cache is keyed by header, certificate epoch and finality.** Each replica collects a
  different set of commit votes, so a key of the proof's bytes would verify each block 31 times in
  a process with many gateways: one core with the library verifier. A hit uses the cached proof and
  never decodes the received one, so a forged certificate for a cached header is harmless.
- **Finality and displacement are resolved for each block, at a replica of another bank.** The
  question is a block id and the answer a path. It doubles as the cross-check, and it works while
  the submit stream is on a liar. Pushing final proofs on the submit stream would double its
  messages, and would leave finality to the one replica that is least trusted.
- **A displaced transfer is looked up, not submitted again.** Signing 2 million entries costs 15 s
  of CPU before any verification. Only a number reported as unused is submitted. A false report
  causes a duplicate, which the ledger skips.
- **Lookups are grouped by block across all streams.** One `findReceipt` for each would rebuild a
  tree each time: 3.5 hours for 2 million. A cache alone fails too, because each gateway walks all
  61 replay blocks in order, which is the worst case for LRU. One pass over everything queued costs
  0.4 s of tree building, however many lookups it answers.
- **A missed rejection is cancelled.** Submitting it again could apply a payment that the
  application has repeated. Leaving its number unused would stop the gateway at the gap bound.
- **Failover probes with `GetStatus` and sends entries only to a replica that claims to be
  writable,** starting with 64 in flight. A client cannot tell an outage from a false refusal, so it
  must keep looking, and looking by resubmitting would send the whole backlog each time.
- **The replica's pending limit follows its commit rate.** A fixed limit large enough for a backlog
  on fast machines is a queue of minutes on slow ones. Clients then time out and submit the same
  entries to a second replica, which adds load.
- **A token instead of client certificates.** It needs one Ed25519 signature and no X.509 code, and
  calls of different gateways can share a connection. It names the replica's transport key, so a
  lying replica cannot use it elsewhere. The server's identity is in a URI name instead of an
  extension, because Node.js exposes names but not extensions.
- **The journal writes each group as one frame.** Only the last frame can then be torn, so damage
  anywhere else is refused instead of truncated. Truncating would forget keys and repeat payments.

## What went wrong

- The event cursor first meant "start here" by a height without a hash. After one block it had a
  hash, and the feed would have delivered every older reversal. `start_height` is now explicit.
- A reversal proof first required the current receipt to be certified in a later epoch. A kept
  transfer below the old epoch's checkpoint has no such proof until the next checkpoint, so a final
  receipt now counts too.

## Not measured

The largest recovery run while this was written displaced 15,515 receipts of 1,000 gateways. The
client verifies the certificate and the proofs again for each displaced block, about 50 signatures,
on its worker threads.
