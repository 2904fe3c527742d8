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
