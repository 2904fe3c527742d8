# No replica could fetch a state of over 268 million accounts

**Found by** a review of the code, and shown by an independent test of the limits. With 530,000 pages, every holder dropped its manifest as oversized, and a wiped replica executed all blocks instead.

**Cause.** The manifest had the hash of every chunk, in one message of at most 16 MiB.

**Fix.** The manifest has pages of 4,096 hashes. Each is a subtree of the state root and carries its path, so it verifies alone, from any holder. The first page comes with the checkpoint, so a state of up to two million accounts needs no further round trip.
The root does not bind the number of chunks, so a holder can still lie about it. Nothing is allocated by that number. A page or chunk is stored only if it is in the certified tree, where it has one position.

| Other option | Why not |
|---|---|
| Each answer with chunks carries its own path | A replica would no longer know which chunks of an abandoned download it can keep. |
| The manifest lists the roots of the pages | It costs small states a round trip. |

**The same mistake elsewhere.**

| Where | Finding |
|---|---|
| The search for the next chunks | It visited every stored chunk after each answer. It now starts at the first missing one, and ends when no holder is free. |
| Abandoned downloads | A peer could push a whole state into each of eight. They now take only requested chunks. |
| A holder kept a state for 5 minutes | By calculation, a longer download under evenly spread transfers starts again for ever. The time now grows by 1 ms for each page, which is 33 Mbit/s. |
| The verifier of bundles | It refused a state above 4 GiB, which the exporter writes. The limit is gone, and the file's length bounds the memory. No test has such a bundle. |
| Gateways and admin keys | Their chunks have 64 KiB. A registry proof holds 64 MiB, and a bank at its limits has about 6 MB, and as much again for each reset of its admin key. |
| Horizon marks, snapshot files | The marks are at most 2,048. The files have a frame for each chunk. |
| Epochs | Records travel singly or in pages. The gossiped list of decisions holds 65,536, which no ledger limit approaches. |
| The tree of a state | It has at most 2^26 leaves. That is more than 31 banks at their highest limit, 33 billion accounts, but not more than 32. |

**Tests.** `StateTransferTest`, and `MessageCodecTest.transfersAManifestInPagesThatEachMatchTheStateRoot`.

On four real processes with 530,000 pages, the wiped replica now took the state, and signed after 42 s on four shared cores.

**Cost.** Two message types in version 5. The chunks start only after the last page, and the pages are under 1% of a dense state. Peers can hold a large state in memory for longer, but still at most four.
