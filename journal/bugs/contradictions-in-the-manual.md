# The manual contradicted itself in 14 places

**Found by** a model-written list of the promises of release 0.4.0. Each pair of sentences was then compared with the code. No code changed, so there is no test.

| Subject | What the code does | Correction |
|---|---|---|
| Paying once | Slow clocks no longer pay again. [Very fast ones](fast-clocks-paid-twice.md#what-remains) can, and no rule prevents that. | The guarantee and `openapi.json` no longer deny that case. |
| Attacks on honest transfers | A recovery finds every saved transfer. Three attacks revert one, with proof. | The README had two, as exceptions to finding it. |
| A receipt for every transfer | The client cancels after a deadline. It refuses an order that is too old, read-only or not yet importable. | The guarantee names these. |
| What changes a saved outcome | Too many fresh seats can, without a fork or a proof. | The page on payments links the bounds. |
| A final cancel | It ends the order. Its key is free after the retention. | The page on payments says both. |
| Sizing | The index is in the data directory, and a stored transfer has 110 bytes. | The tables had been corrected with [the index's limit](index-exhausts-memory.md). The text's 125 bytes were older than packed batches. |
| An account limit as a proposal | `Proposal.Decide` accepts code 19. | The formats list it. |
| The least retention | The ledger accepts 1 ms, and the commands five minutes. | The limit is stated as that of the commands. |
| A cursor's size | The library compacts it above 23,000 bytes, and the HTTP gateway compresses it. | Both figures stay: 64 KiB to store, and 32 KiB in a request line. |
| After a 202 | No repeat decides `TOO_OLD`. | `openapi.json` has that exception. |
| Lookups after a fork | They wait for at most 30 s. | Already corrected. |
| Delayed finality | The client reports its own 1.5 s, or the replica's 4Δ. | The library's page has both. |
| Answers before a replica votes | 21, or 20 with its signer state. | The guarantee has both. |
| Two claims of the changelog | An upgrade pauses writes, and a statement can read on. | "No outage" was already gone. The other says "normally". |

The other promises were compared with every sentence that has changed since that release. The changelog states the gain for each that is narrower, or a known issue names it.
