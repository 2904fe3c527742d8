# How the testbed measures

## Problem

A run must show that the promises held, on one machine or on a thousand, and must not be able to pass
by doing nothing.

## Decisions

**Every process derives its faults from the scenario and one start time.** A central controller would
need a channel to every machine, and its delay would enter the figures. Instead each host and each load
shard plays the same events on its own links. A replica gets its link conditions on standard input, and
exits when that closes, which also covers a parent that is killed. A stopped process cannot notice, so
a shell holds each pause and ends it when its own input closes.

**Loss is a stall, not a drop.** Both transports are streams, so a lost packet adds a round trip and
holds back what follows. The model has no congestion window; that needs real links.

**The checker reads files only.** Gateway records, status samples and exported histories merge by
copying. Replicas are compared by block id, and one replica's entries are replayed on a plain array.
The tests run one real fork and then plant one fault at a time in its records.

**A generated history cancels in pairs.** Each transfer is followed by its reverse, so the checker
starts from the opening balances and need not read that history.

## What was wrong at first

- **The load generator exposed the fork.** All gateways of a process shared one cache of verified
  blocks, keyed by header. For a block below the fork, a gateway of one side could get the certificate
  of a descendant on the other side, and its routine cross-check would carry that across. In one
  demo run, 8 replicas froze 3 s after the fork and 22 s before the heal, and no transfer was replayed.
  The cause is inferred from the proof and the cache's key; the run was not repeatable. Each side now has its own
  client runtime, and `detected_early` in the report shows such a run.
- **A same-view fork need not yield an equivocation proof.** The first check required one, and failed
  a real attack: replicas compare their highest certificates, which are views apart by then, and find a
  lock violation. The check now looks for one view with a block on both branches.
- **The first full-size run collapsed.** See [baseline.md](baseline.md).

## Small machines

The optimizing compiler costs each replica about 20 s of CPU, so with two or more replicas for each
core they use only C1. Under C1 the fixed-key verifier took 85 µs and the library 59 µs, on a loaded
machine. `timing_scale` 16 gives 2.5 blocks a second.

Pinned to 2 cores of a busy machine, with the heaps that 24 GiB allows, the demo passed in 5 min 38 s,
of which about 2 min 20 s went to starting 31 JVMs and their connections. The highest resident size was
276 MB. A class-data archive might shorten the start; it was not measured.

## The checker's cost

For 11 million synthetic transfers and 10 million accounts, the gateway records took 268 MiB and the
exported entries 167 MiB. `check` took 33 s at a load average of 115, and has not been timed on an idle
machine. It reads the records three times, and most samples were in those passes and their table lookups.
