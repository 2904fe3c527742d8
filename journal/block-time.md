# Block time

## Problem

A block's time was its leader's clock, and voters ignored it. One replica whose clock was 400 days behind dated verified statements 400 days back.
Time must never fall, one bank must not move it by a minute, and wrong clocks must stop no commit.

## Options

| Option | Why not |
|---|---|
| Voters compare the time with their own clock | More than `f` wrong clocks stop all commits. |
| The median of the times in the justify certificate's votes | It changes the signed statement, which gateways decode. |
| Leaders and voters use the median of all clocks | Liars tell each replica another time. If honest clocks differ, the leader's median and a voter's can then be ten clocks apart. |
| **Leaders use the `f + 1`-th earliest clock, and voters allow up to the `f + 1`-th latest** | Chosen. The first is at most the median of the honest clocks, and the second at least that. |

The lower bound has no such pair: liars can lead an honest leader to the earliest honest clock. So a voter ignores only a time that is far before every clock but the leader's,
which fails at most one honest leader. Two banks can pass that check together. Against them, a leader whose times lag is timed out, but only after 10 s, so that commits continue.

## What we got wrong

The first version also judged the blocks of an epoch change. The simulator, whose clocks differ by up to an hour, found a recovery that never ended at seed 20: more than `f` clocks were the culprits'.
Those blocks date no entry, so they are no longer judged.

## What remains

If a quorum dates a block in the future, time stands still until the clocks reach it or [the epoch ends](consensus-review.md). A block of version 0.1.0 sets no such bound.

## The rules at an epoch's start

The manual summarizes these rules of 0.4.0.

An epoch's first block is earlier than its parent only if the parent is 20 s ahead of the clocks. The leader then takes the `f + 1`-th latest clock, and a voter waits unless the parent is 20 s after
the `f + 1`-th earliest and the block at most 20 s before it. Once `f + 1` leaders have failed there, a voter also accepts any later time up to the parent's, so that clocks that disagree stop no commit.

Since 0.5.0, a fall of over an hour also needs the voter's own clock or the `f + 1`-th latest, and after twice `f + 1` failed leaders a leader keeps its parent's time. [The reason](order-creation-times.md) is the retention.

After a fall, the log passes some times twice. A search for such a time, as for a statement, takes the block that is nearest in time to its parent, and `f + 1` replicas must name it.
So blocks that were dated in the future belong to the time at which that began.
