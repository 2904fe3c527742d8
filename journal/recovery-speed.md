# The speed of a recovery

**Problem.** After a 60 s fork at 60,000 transfers a second, writes resumed after 18.5 s; the target is 15 s. Each side has 1.8 million
entries, or 220 MB.

**Bound.** A replica of the losing side must receive and hash 220 MB (0.4 s), execute it (0.5 s), and replay a million entries (0.7 s). With
about ten round trips for detection, reports, headers, the decision and the last commit, that is 4 s. On one machine, 17 replicas also
share a disk that moves 1 to 2 GB/s, and they write 5 GB and read 9 GB.

**Method.** Seven replicas, 3 malicious, on one 8-core machine, and the load on another, with the reference WAN, 10 million accounts and the same fork.
Times run from the heal to `ACTIVE`. CPU figures are from profiles of one replica, some on the 32-core machine. Each row is one run and includes the rows above it.

| Version | Decided | Losing side ready | `ACTIVE` | Most distant replica |
|---|---|---|---|---|
| Before | 9.0 s | 13.5 s | 22.5 s, after four failed views | not reconciled after 26 s |
| Windows, read-ahead, repayment index in steps, deferred entries in memory | 5.6 s | 9.5 s | 12.7 s | reconciled after 21.4 s |
| A window that tolerates queueing, and answers of 2 MB | 6.8 s | 10.3 s | 12.8 s | `ACTIVE` after 12.9 s |
| Rewind from the checkpoint, cheaper index lookups | 6.7 s | 9.2 s | 11.2 s | `ACTIVE` after 12.0 s |

The first profile showed few expensive operations. Most of the time went to waiting: for round trips, and for views to fail.

| Change | Cause | Its own effect |
|---|---|---|
| The repayment index is built in steps, before the first proposal, and skips its third scan if the displaced blocks are one chain. | The leader and then each voter spent 1.9 s in one step, longer than a view's timeout. | 1.9 s on the core thread became 0.45 s, with the reading moved off it. |
| Deferred entries stay in memory. | Each of up to eight retry passes read every displaced block again, in one step. | With the row above, the replay took 3.2 s instead of 9.0 s. Not timed apart. |
| Blocks are read 8 ahead on two threads, into a reused buffer. | The log is written with `O_DIRECT`, so the first read of a block goes to the disk. | 0.63 s of reading left the core thread in the rollback and the apply. |
| Each peer has a window of 2 to 6 requests. | Two requests of 1 MB give 5 to 10 MB/s from a distant peer. | The most distant replica's fetch went from over 25 s to 6 s. |
| The losing side executes forward from the checkpoint instead of undoing. | Undoing is as long as the fork, and a checkpoint is a few seconds below it. | The rollback took 0.1 to 0.5 s instead of 1.1 to 1.3 s. |
| The first view's timers start later, by 2 s for each million entries of the winner. | The winning side was ready 3 s earlier and timed the view out, and the blocks in flight were executed again. | With 31 replicas, 3.2 s from ready to `ACTIVE` instead of 4.8 s. A faulty first leader now costs that delay once. |
| At most 16 uncommitted replay blocks. | 256 blocks of 6 MB exceed a test replica's heap. | A bound; no time was measured. |
| Downloads of one branch share their header walk, and the second header request is full. | Each report and each presented receipt cites another tip. | Three round trips for 1,100 headers, instead of four. The CPU saved was not isolated. |

**Wrong guesses.**

- The first window shrank at 125 ms of queueing. During a recovery that much comes from the peer's CPU, so the window stayed at its minimum (second row).
  The limit is now 500 ms, and 125 ms only during a backfill, when live batches share the link.
- Incident analysis was suspected of competing with the recovery. It does not start before the recovery ends.
- No signature of a transfer is checked twice, and a fetched batch is hashed once (0.25 s).

**With 31 replicas** on one 32-core machine at a load average of 80, a shortened `peak-fork` was `ACTIVE` after 13.9 s without the later timers
and after 13.1 s with them. The fetch took 6 s of that, with the shared disk at 1.5 to 2 GB/s in both directions together.

**What is left.** After the recovery every gateway asks for its displaced receipts. Each round of lookups reads both the winner and the replay
blocks and rebuilds their results trees, which took half a core on each replica. An index lookup was 45% of that, so pages are now searched by bisection and
commits are cached. The trees are not stored.

A checked run of that shortened scenario (25 s of warm-up, the fork from 5 to 65 s, load until 95 s), at a load average of about 45, had `recovery_s` 14.5 and cleared its backlog after 40.5 s.
