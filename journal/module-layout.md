# Module layout

## Problem

Eleven of the twelve packages of `consensus` formed one cycle, and six of the seven of `node`. Five modules were flat, with over 30 files
each. Nothing stopped a class from using any other, and every change to the peer protocol edited the same three files.

## Options

| Option | Outcome |
|---|---|
| Move classes by hand or in an IDE | Not tried: 273 classes move, and about 450 declarations must become public. |
| A script over javac's resolved references | Chosen. It rewrote imports and widened only the declarations that another package uses. |
| Split `client` into packages | Rejected. Its internals use ten of its public types, so the packages would form a cycle. |
| Split `ReplicaContext` first | Postponed. It removes no cycle. |

Seven small edits removed the cycles, such as a record of dependencies for `EpochChange` and the interface `ChainSource`. The messages and their router were
split by topic, with explicit type codes instead of array indexes.

## Checks

The simulator's commit traces of seeds 1 to 40 were identical before and after, and all 1,461 tests passed.

The script missed five functional interfaces that only lambdas implement, because a lambda does not name its type. The compiler found them.

## Cost

The ledger's mutators are public now, so `ArchitectureTest` has to keep other modules away from them.

## The core's own tests

With `Voter.castVotes` disabled, the tests of `consensus` passed, because only the simulator ran a whole replica. The simulator cannot move into that module: it needs `node`.
`ReplicaTest` instead runs seven replicas in lockstep, with real signatures, in under 10 s.

Seventeen methods were then disabled one at a time. The first eight tests caught ten. Tests of a restart with intact state, of an equivocation and of a missing link raised that to thirteen.
Four survive: `ForkDetector.examineCertificate`, `VoteMonitor.observeCertificate`, `Gossip.runTimers` and `BlockFetcher.runTimers`. We expected a fork across views and the loss of
all gossip or block requests for a second to catch them. They did not. The first two replace each other in such short runs: with both disabled, a test fails. For the timers we did not find the other path. [Later tests](bugs/checks-that-could-not-fail.md#the-cores-own-tests) catch all four.

## `ReplicaContext` and `ReplicaParts`

The stored documents got types (`StoredDocument`), the epoch records moved to `EpochStore`, and three flags moved to `PendingChanges`. The commit traces of seeds 1 to 19 were identical.

| Not done | Reason |
|---|---|
| Pass each class its own clock, peer table and store | 70 classes use the context, most of them for five or more methods. Each constructor would gain as many parameters. |
| An event queue in place of the flags | The flags merge repeated reports into one update. A queue would have to do that too, and a new order of effects cannot be checked by comparing traces. |

## Similar code that stays

| Code | Reason |
|---|---|
| `BoundedCache`, although Guava has a cache | It has 25 lines and is on the path of index lookups. `storage` and `history` do not otherwise need Guava. |
| `Allowance` and `PacedWindow`, beside `TokenBucket` | The first is a limit for each period, and a consensus rule. The second changes its rate with the congestion window. |
| The renames of `DurableFiles`, `PendingFile`, `JournalFile` and `Disk` | They replace a small file, publish a stream that must not replace one, compact under a fixed name, and pass through the fault injector. |
| The SHA-256 and SHA-512 rounds | One uses `IntVector` and the other `LongVector`, and both are on the critical path. |
