# The serial work of a recovery

**Problem.** On 31 machines, writes resumed 13.5 s after the heal of `growth-fork` on quiet hosts, and after 18 s on busy ones. The branches were stored after 5.7 s.
The rest was one thread's work: the winner ended 2 to 3 s after its last block, on both sides, and the core then derived, voted for and committed 396 replay blocks in 4.3 s. Four cores were idle meanwhile.

## The limits

For a winner of 13 million entries and 12 million displaced ones, of which about 60% are shared:

| Phase | Limit | How it was counted |
|---|---|---|
| Freeze, reports and headers | 0.5 s | Three round trips |
| Fetch | 4.5 s | 250 MB, with 210 MB sent meanwhile. The test network's tunnel forwards about 105 MB/s in all. 32 of an entry's 42 bytes are random. |
| Winner | Beside the fetch | 0.29 µs an entry for the accounts, so 3.8 s |
| Replay | 3.3 s | 0.27 µs an entry on one thread. It needs the winner's last block. |
| Last commit | 0.6 s | Two rounds of votes |
| **Sum** | **8.9 s** | |

## Changes

`ForkGenerator` wrote 12.7 and 9.2 million entries, and two replicas recovered on four shared cores, which limit the elapsed time. So these are processor seconds of one thread, from one profile each.

| Change | Measured on | Before | After |
|---|---|---|---|
| Other threads add the winner's keys to the table and to the index. A certified block's keys follow from its outcomes. | The losing side's thread for the winner | 6.0 | 3.7 |
| The winning side starts from its own state, and only reads its blocks for their keys. | Its thread for the winner | 5.0 | Under 0.4 |
| A worker derives the replay after the preview has ended. Any other use of the ledger stops it between two blocks. | The core, after the epoch record | 4.4 | 1.7 |
| A view change keeps each replay block's hashes. It hashed up to 256 again, the first needed one last. A block now counts as derived once it is hashed. | Hashing, in runs with leader changes | 4.9, 5.9 | 2.5 |
| The search of the winner's keys hands its hashes to the execution, and the senders of used ids are prefetched too. | `RecoveryBenchmark`, 3.7 million entries, warm rounds of one pair | 1.26, 1.22 | 1.09, 1.13 |

With the first four, and the two below that concern the replay, the time from the epoch record to the replay's commit fell from 15.7 to 12.1 s, in one pair of runs with 6,000 blocks.

These follow from profiles or from the code, and were not timed apart:

- **Four replay blocks are collected ahead,** at offsets that follow from the headers. On 31 machines, collecting one took 88% of the time of executing it, because the losing side reads whole blocks and drops their skipped entries.
- **Deferred entries are kept in packed batches,** at 69 bytes each instead of 170. Beyond 262,144 of them, each of up to eight retry passes read the displaced blocks again, without a prefetch.
  The same 45 MB now hold 650,000, and a larger heap gives them up to 1%.
- **The winning side could keep a copy without its own keys.** If its first plan displaced only a few blocks, it never loaded them, and each shared entry cost 8 µs in the index. `LongForkTest` shows that. We do not know whether a run had it.
- **The signatures wait for three times the outage,** instead of two, and up to 60 s instead of 30, as the feeds do. Backlogs have taken 2.7 and 3.6 times their outage. In the latter, the signatures were a tenth of the traffic for 22 s.

## Wrong guesses

- **Release 0.5.0 had made the replay slower.** `RecoveryBenchmark` took 1,155 to 1,238 ms with 0.4.0 and 1,177 to 1,318 ms with 0.5.0, three rounds each. The winner's execution did not differ either.
- **The submission window could pace the signatures.** It showed no overload on most replicas while the backlog drained.
- **The prefetch of accounts has cheap gains.** It is over half of the winner's execution. Omitting the undo log for slots that need no record, and steps of 256 entries, changed nothing beyond the noise of 20%. Without any prefetch, execution takes 1.7 times as long.
- **Shorter scheduler slices would help the recovery threads.** During the fetch the core has them, and waits for a processor as long as the others.

## On 31 machines

One run of `growth-fork` each, in seconds from the freeze. **Only the last two columns had the same machines,** which lack AVX-512 and are about 1.3 times as slow. The runs also differ in other changes.

| | Before | Without the last row of the table above | Release 0.4.0 | With all changes |
|---|---|---|---|---|
| Cores that the hosts withheld, mean | 0.19 | 0.46 | 0.34 | 0.28 |
| Epoch record, which follows the fetch | 6.1 | 7.7 | 7.8 | 7.4 |
| Winner committed, third replica of the losing side | 8.5 | 8.4 | 11.6 | 10.1 |
| From the record until the replay is committed | 7.3 | 6.7 | 8.8 | 6.3 |
| **Replay committed** | **13.4** | **14.3** | **16.6** | **13.7** |

The second run was slower than the first. Its fetch, whose code these changes do not touch, took longer on busier hosts.

## What stands in the way

The quorum needs three replicas of the losing side, and each needs 7 to 8 s of one thread for the winner and the replay.

- **That thread runs for only half of the fetch.** It waits for a processor for the rest, although 1.3 cores are idle on average. About 40% of the winner arrives in the last 2 s, when the winning side's downloads have ended. So its execution ends 1.6 to 2.4 s after its last block.
  Verifying the content at a lower priority might return half of that. It can also slow the fetch, and was not tried.
- **The replay takes 3.5 to 4 s on that thread.** A third is the accounts' cache misses, and 29% the table of the replay's own keys.
- **The fetch** kept the test network's tunnel 80 to 95% busy. The holders sent 8% more content than was stored, probably for repeated requests.

The fork of ten minutes is among [the later runs](headroom-runs.md).
