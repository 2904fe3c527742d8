# Where a recovery's processor time went

**Problem.** After a 60 s fork by 14 of 31 at 60,000 transfers a second, writes resumed after 6.7 s, against a target of 4 s. [The machines were 90% busy](recovery-overlap.md), although the work on the entries
adds up to about 4 of their 40 core-seconds.

**Method.** The standard network test on `reference`, with the processor time of every thread twice a second, and JFR on a few replicas. Each column is one run. Times are seconds from the heal, for the twelfth
of the 17 replicas, which completes a quorum. `RecoveryBenchmark` in the storage tests measures single steps on one thread of an idle machine.

| Step | Before | A: flood, warm-up, index | B: A with checks off the socket threads | C: B with scheduling, heap, cache, early batches | D: C with near holders for headers |
|---|---|---|---|---|---|
| Epoch record | 3.9 | 2.9 | 2.9 | 2.6 | 3.1 |
| Winner committed, replay prepared | 5.8 | 4.1 | 3.8 | 3.2 | 3.7 |
| Replay executed | 6.9 | 5.1 | 4.6 | 4.0 | 4.5 |
| Replay committed | 7.1 | 5.4 | 4.9 | 4.2 | 4.8 |
| First transfer saved, on any replica | 7.5 | 5.7 | 5.1 | **4.1** | **4.8** |

The target is missed. A second run before the changes took 7.2 s, and the code of C resumed after 4.8 s on `heavy-loss`. Run D was slower than C mainly in the fetch. Its holders lost more time to their hosts and to
[the page cache](#what-is-left), and its decision had a leader in Asia. With one run each, a regression between the two cannot be excluded.

Changes within one column were not run apart on the network. The sections give what each one changed in the profile or in the benchmark.

## The flood

A replica received 228 MB in the first 3 s, for a branch of 77 MB. It did not read the messages of proven replicas, but each of the 14 still filled a receive window of 5.4 MB. A paused link now offers no window,
and a flooding machine sent about 50 MB instead of about 130. That stops a sender that follows the transport's rules. Another one can still spend the receiver's kernel time and decryption.

A frozen replica also checked and fetched the other side's uncommitted batches, 0.3 to 0.6 core-seconds for nothing. A late replica did the same with the backlog, at over one core, while it derived its replay.

## Memory

Collections during the fetch took 150 to 250 ms, nearly all of it kernel time for the first touch of the regions that they copied to. The larger initial heap had not helped, because normal traffic never uses its middle.
A busy node now has the kernel populate the heap in the background, and pauses fell to 20 to 50 ms. `AlwaysPreTouch` would do the same before each start. It pauses after each step: at 300,000 a second, leaders timed out while 4.2 GB were populated without pauses.

In run A, G1 then doubled some heaps after a few long pauses. One replica spent 3.6 cores in the kernel and paused for 307 ms. With `GCTimeRatio=3` no heap grew, and the highest resident size fell from 6.8 to 3.6 GB.

## Cold code

| | Compiler, core-seconds in the first 4 s | Deoptimizations in the first second, on two replicas |
|---|---|---|
| Before, 17 replicas | 2.4 | 233 and 251 |
| With the rehearsal, ten replicas | 2.9 | 214 and 239 |
| The same, without uncommon traps, seven replicas | 2.1 | 30 and 40 |

So the rehearsal saves no compiler time: the queue is always full, and it then holds the transport and the epoch change. What it gains is that the steps for each entry run compiled from the start. In the benchmark
the first round takes 3.7 to 4.0 s and the second 2.4 to 2.7 s, and up to 0.9 s of that difference is the first read of the holder's log. The rehearsal uses the node's latest blocks, so its profiles are those of the real load.

- **`PerMethodTrapLimit=0`** was rejected. It cost about 8% more processor time in normal operation, over 15 replicas against 16 of one run.
- **The ahead-of-time cache** was not tried. In JDK 25 it holds profiles but no compiled code, so it would not shorten the compiler's queue.

## Work for each entry

Milliseconds for a winner of 2.55 million entries and a replay of 1.16 million; medians of three alternating runs, warm.

| Step | Before | After | Change |
|---|---|---|---|
| Serve | 322 | 209 | Rows are written to an array, not a `ByteBuffer`. |
| Decode | 196 | 130 | An unsigned batch has 57 bytes for each entry, not 121. |
| Verify the results roots | 769 | 348 | SHA-256 in 16 vector lanes. With AVX2 it takes 733. |
| Execute the winner | 1,044 | 470 | Mostly the cache of content-only blocks, and less memory traffic. |
| Commit the winner | 330 | 104 | That cache. |
| Repayment index | 456 | 349 | That cache, and one table for the rejected numbers. |
| Collect and execute the replay | 638 | 525 | The highest interval of used numbers is outside the tree. |
| Hash the replay | 508 | 321 | The vector kernel. |

## Order of arrival

The winner executes in order, and so does the index. With equal shares, the first blocks of a distant or overloaded holder came last, and the thread that executes them was idle for half of the fetch. Each holder now gets
the blocks that will be due when it answers, by its measured latency. The request of a late holder goes to a second one before any new request does.

The winning side built no index before the decision, because of a condition that compared the fork with its committed tip. It now indexes displaced blocks as they arrive, and three of its replicas were ready with the record.

**Header ranges** by `history_root` brought the first block from about 0.8 s to 0.3 to 0.7 s on most replicas in run C. On three it took over 1 s. At the freeze no holder is connected yet, and each connection is then replaced once,
so ranges went to peers without the branch, or to the most distant holder. They now wait for a near holder, and in run D the last replica had its first block after 0.9 s.

A fifth of the packets were sent twice, because a near holder overflowed the receiver's socket. A limit of 40 MB/s for each link cut the median replica's dropped packets from 22,000 to 15,000.

## After the record

- A replica that reconciled late fetched 20 MB of replay blocks from the others. It now completes their proposals with the blocks that it derives.
- The first batches leave when the replay is derived, so the first transfer commits with the replay's last block, not 0.3 to 0.4 s after it.
- The first leader of the new epoch was among the late replicas in runs A to C. Its replacement came about when a quorum was ready.

## What is left

| In a 60 s fork | Cost |
|---|---|
| The log is written past the page cache, so serving a branch first fills 225 to 310 MB of new kernel pages. Direct reads were not tried. | Up to 1.2 core-seconds on a holder, at the start of the fetch |
| The compiler works on the transport and the epoch change. | 0.8 cores throughout |
| Both ends dial after a partition, and one connection replaces the other. | 0.1 to 0.3 s before a distant holder is usable |
| The replay is derived on one thread after the winner, and waits for memory. | 0.6 to 1.0 s |

## Built, measured and removed

Commit `4950d37b` has both as encodings in the benchmark, with their results checked. Neither was given messages or run on a network.

| | 60 s fork | Ten minutes |
|---|---|---|
| Winner as rows, MB | 70.5 | 709 |
| With shared entries as numbers, MB | 52.3 | 527 |
| Added processor time: index of the own branch, lookups, and rows to store, s | 0.5 | about 5 |
| Hint of the winner's state, MB | 4.0 | 16.1 |
| Added processor time: encoding, applying and comparing it, s | 0.5 | 0.8 |

**Shared entries** save 26% of the bytes. By the profile, sending and receiving those costs about 0.7 core-seconds, so the gain is near zero while processors are the limit. On links of 300 Mbit/s it would be about 0.5 s, and 5 s after ten minutes.

**The hint** lets the replay start before the winner has executed. But the replay also needs the repayment index, which needs the winner's last block, and execution ends within about half a second of that block.
To gain more, the replay would have to guess the index too, and hold all its blocks until both guesses are verified.

## A long fork

No ten-minute fork was run on 31 machines. Seven replicas without added delay forked for 300 s at 90,000 transfers a second, which gave three quarters of its entries: a branch of 553 MB, and 257 replay blocks.
The replay was committed after **27.7 s**, and no heap grew beyond 3.2 GB.

| Seconds | Step | Limited by |
|---|---|---|
| 1.2 to 19.4 | Fetch | The read budget of the two holders, which has since doubled for a frozen replica. |
| 19.9 to 22.8 | Commit of the winner | Decoding it again, and the index of entries. |
| 22.8 to 27.7 | Replay | The core thread, which derives all but the first 48 blocks. |

Scaled from this and from the 60 s fork, ten minutes on 31 machines should take about 28 s, against a target of 20 s. The next lever is to derive the whole replay during the commit of the winner, and keep only its rows.
That would save about 4 s for 330 MB of memory.

## Review

**One seed never fetched a displaced block again.** Its header had first arrived under a closed epoch's certificate. Such a block was accepted only whole, unless a recovery asked for it, and the only peer had its content alone.
A request for the epoch record, the history or a repair now removes that restriction. The first guess, a segment that blocks the later ones in the backfill, was wrong.

22,500 seeds with 4 replicas and 2 malicious ones then had two failures. One [paid an order twice](paying-once-in-the-client.md). In the other, the simulator damaged a block whose only other copy was not yet synced, so it now counts durable copies.

| Checked | Result |
|---|---|
| Vector SHA-256 against the library, for 0 to 299 leaves of 0 to 129 bytes, with 2, 4, 8 and 16 lanes | Equal. With 2 or 4 lanes the warm-up keeps the library. Trees also build without the vector module. |
| The launcher's heap options with `-Xmx256m`, with one core and 1 GB, and with ZGC | The JVM starts, and the mapping to populate is smaller than the heap. |
