# The start of a command and of a node

**Problem.** One `zinnia transfer submit` took 3 to 4 s, nearly all of it before the first byte was sent. The target is 1 s to `FINAL`. The testbed also gave a dedicated replica other JVM options than `zinnia node start` had.

**Method.** The variants ran alternately against four local replicas, on a 32-core machine with a load average of 30 to 45 from other builds. So trust the ratios. No idle machine was measured, and the target is not shown.

| One payment to `FINAL`, five runs | Wall time in s: best, median, worst | CPU in s, median |
|---|---|---|
| Before | 3.31, 4.29, 4.71 | 9.6 |
| Ahead-of-time cache alone | 1.95, 2.63, 2.81 | 6.8 |
| Only the invoked command is built, and no Bouncy Castle; no cache | 2.94, 3.31, 3.96 | 8.3 |
| Both | 1.71, 2.25, 2.37 | 5.7 |
| Both, with only the first compiler and the Serial collector | 1.51, 1.72, 2.10 | 3.7 |
| Both, without the cache's checksum | 1.50, 2.12, 2.39 | 5.2 |

A second series of three runs gave medians of 1.62 s for both, 1.65 s without replaying the profiles, and **1.49 s** with only the first compiler. That option was chosen, but only for commands on one item: a payment file or an audit needs the optimizing compiler.
The Serial collector alone gained nothing. The checksum stays, because a damaged cache could crash a node.

The class-loading log showed what a cache cannot hold: picocli, whose class files are too old, and signed jars. One class both issued and verified certificates, so every client checked the signature of Bouncy Castle's jar.
What remains is picocli's reflection, the signed jar and the loading of the Corretto provider, and the TLS handshakes. Loading the native libraries on a second thread was not tried.

| `node start` until it listens, three runs | Wall time in s: best, median, worst | CPU in s, median |
|---|---|---|
| No cache | 5.16, 5.96, 6.00 | 12.4 |
| Cache | 4.33, 5.24, 5.41 | 11.8 |

The gain is small, because the vector module disables the cache's class linking. The cache also holds method profiles from 15 s of load; their effect after a restart at peak is not measured.

**When to train.** At installation, on a temporary cluster. Training at first use was rejected: a service cannot write to its installation, a first command is rarely a payment, and a production node would run in recording mode.

**A node's options.** The launcher now has the compiler options of [the shared machine](jvm-options.md) and huge pages, and the testbed's former heap of half the memory. The testbed takes them from the launcher.
They were not measured again on a dedicated machine.

## A restart at peak

31 replicas of 6 cores at 60,000 transfers a second, without the cache, before the changes below. One run.

| Event | Result | Target |
|---|---|---|
| All killed, and started 1 s later | Writes stopped for 11.5 s; the processes listened 5.0 to 10.8 s after their start, with a median of 7.0 s | 6 s beyond the restart |
| One restarted | It listened after 11 s and voted after 16 s. It executed about 4 million entries, and its first use of memory took half of the machine for a second. | 5 s |
| One without data and signer state | It listened after 5 s, had a snapshot after 13 s, and signed after 20 s, two views later. | 20 s |

The machines were half idle during a start. Stack samples of a 10 s start with 600 MB above genesis gave: libraries and the genesis file 2.8 s, the snapshot 1.4 s, execution 3.1 s, key tables 1.35 s, the gateway API 0.9 s.

- One thread built nearly all key tables, because gateway ids fall into a sixteenth of their map's bins, and a parallel stream splits by bin. The keys are now copied to a list.
- The tables are built while the gateway API starts.
- Netty, TLS, the signature library and the JSON parser are initialized on their own threads. Netty has only one, since concurrent initialization of its classes can deadlock.

Alternating runs at a load average of 35 to 50 on 32 cores, so only the ratios count. The three changes were not timed apart.

| Median, in s | Before | After | Before, with the cache | After, with the cache |
|---|---|---|---|---|
| `node start` until it listens, three runs | 10.8 | 10.1 | 9.0 | 8.3 |
| One payment to `FINAL`, six runs | 3.7 | 3.1 | 2.7 | 2.3 |

The cache is better, but creating it at a service's start would delay that start by a minute, so it stays a step of the installation and of the container image.

## A restart with a long history

A node with 10 million accounts, 4,000 gateways and 3.9 million entries above its snapshot listened after 5.1 s on 8 cores: 1.5 s for the libraries and the genesis, 0.4 s for the store, 0.4 s for the snapshot, 2.2 s for the execution, and 0.7 s for the key tables and the gateway API.

| Change | Gain |
|---|---|
| **A defect.** Until the ledger was loaded, the forgotten heights looked like a gap of the payment index, and each start read their blocks from the object store. The builder now waits for the forgotten height. In the same step, key tables are built during the execution. | CPU from 23.2, 22.6 and 21.9 s to 18.4, 18.4 and 18.8 s. Wall time from 5.16, 5.06 and 4.73 s to 4.88, 4.94 and 4.89 s, which is within the noise. Alternating. |
| Every state above 1 MB saves its changes after 125 MB of log. They come from the undo logs, and had 7 to 9 MB. | The execution's bound falls from about 4.5 to 1.2 million entries. One restart executed for 1.2 s. Not alternated. |
| A snapshot of a million accounts or more is decoded and hashed on all cores | That step took 0.6 s of the core thread. Not timed afterwards. |

**Wrong guess.** Building the key tables earlier should have saved 0.6 s. They compete with the compiler, which the execution waits for.

Not built: loading the index's filters beside the execution. They have 2.3 GB for 765 million keys, so a start with a cold page cache waits for that much disk.
Peers still connect after the gateway API has started, because its listeners must see every event.

## All 31 restart at 300,000 a second

The stall was 9.7 s, of which 2 s pass before the processes start. One run before and one after the first three changes below, in seconds for the median replica. The hosts withheld 0.3 and 0.5 of 8 cores, and the kill fell at another distance from the last saved state.

| Step | Before | After |
|---|---|---|
| From the start of the JVM until the replica is loaded | 2.9 | 3.5: libraries and genesis 1.5, store 0.6, ledger 1.4 |
| Until it listens | 0.40 | 0.23 |
| From when the 21st replica listens until it has 20 peers | 0.75 | 0.70 |
| Until enough peers have answered, with the grace for late ones | 0.8 | 1.2 |
| The whole stall | 9.7 | 9.4 |

So the stall did not change beyond the noise.

| Change | Gain by itself |
|---|---|
| gRPC and the protocol's descriptors are initialized while the replica loads | 0.17 s, in the second row above |
| A lost peer is dialed every 200 ms for 10 s, instead of every second | 0.3 s by calculation; the third row shows only 0.05 |
| The snapshot is read while the log is recovered | Up to the 0.4 s that the read took before, by calculation. Not timed apart, and not visible in the first row. |
| **Loaded runs of the payment index join a shared filter,** in the background | Their filters were 12% of a replica's processor time in the backlog. With 13 runs and 19 million transfers, a transfer's lookups fell from 1,300 to 100 ns, for 1.3 s of processor time once. One run, on a busy machine; not run on 31. |

What remains:

- The execution of up to 5 s of blocks above the last *certified* state, in code that is not compiled yet. A quarter of it fills the table of recent keys.
- A handshake takes three round trips, and begins only after the load.
- A replica waits up to 0.9 s for every connected peer's answer, and late peers keep connecting. Waiting only for the earlier ones would save up to 1 s, but detect an old disk less often, so it was not changed.
