# How long a leader keeps its view

These rules were replaced by [the present ones](leader-rules.md).

## Problem

With 5 s views, 31 replicas on ten machines had a p99 of 902 ms at 60,000 transfers a second; the target is 750 ms. A temporary interceptor
recorded when each batch, proposal, vote and commit left or arrived. The figures here run from a batch's broadcast to its commit at its
origin, unless they say "gateway". **Each is one run** of 45 to 60 s, with 31 one-core gateway machines.

| Leader's site, 5 s views | p50, ms | p99, ms |
|---|---|---|
| US east, US west, Europe (6 views) | 399 to 428 | 600 to 663 |
| Asia (3 views) | 473 to 475 | 799 to 852 |

| Largest excess of the slowest 2% of batches | Share |
|---|---|
| On the way to the leader, as after a retransmission | 41% |
| Waiting at a new leader. Proposals paused for 191 to 429 ms at each change | 30% |
| The origin lacked another batch of the block | 19% |
| Votes were late | 10% |

So a distant leader and a change of leader were most of the tail. A loss on the path to the leader costs that path's round trip, and a distant leader has the longest and lossiest paths.

## Options

| Option | Verdict |
|---|---|
| Longer views for all | A distant leader then spoils a longer time, and a malicious one keeps its view as long. |
| The next leader proposes before the last block's certificate exists | Not built. It would remove the pause, but needs an unsigned proposal message, and does nothing about distant leaders. |
| The last block names its successor | Not built. A rejoin relies on a certificate proving exactly the next view, and a view could have two leaders. |
| A leader order with near successors | Not built. The pause is a quorum's voting round, whoever follows. |
| Each leader chooses its view's length, and voters bound it by what they observe | Chosen. No message or signing rule changes. `view_extension_factor = 1` turns it off. |

A replica needs to know whether it is fast before it leads. Justify certificates hold the first `q` votes that reached their leader, so the
share of them that hold a replica's vote measures its distance and its processor together, without clocks or new messages.

| Run | Change | p50 | p99 | Gateway p50 | Gateway p99 |
|---|---|---|---|---|---|
| 1 | 5 s views, Parallel GC | 438 | 734 | 502 | 902 |
| 2 | ZGC, and a 32 MB young generation at the gateways | 465 | 766 | 521 | 883 |
| 3 | As 2; fast leaders keep 30 s, slow ones propose one block | 440 | **873** | 496 | **967** |
| 4 | Parallel GC; fast leaders keep 5 minutes; no batch proposed twice | 426 | 657 | 476 | 724 |

Three of run 4's load processes missed the start, so it carried 54,266 a second. Within its one long view the p99 was 614 ms.

**Run 3 was worse than no change.** The guess was that a single block from a slow leader costs one more ordinary pause. But that replica is the one
that waits for retransmissions, and it cannot propose until it holds the last block: one pause was 553 ms. The two passes in 60 s held
more than 1% of the transfers. Changes have to be rare, not only short, hence 5 minutes.

Run 3's longest pause, 679 ms, had another cause. A replica that had fetched a block took that block's batch into its pool when the late message
arrived, and proposed it again when it led. Every voter had to fetch it. An executed block now cancels the request.

In run 4 a single timeout vote, from a replica whose batch had waited 1 s, ended a fast leader's view. It now takes a tenth of the seats.

## What it costs

- A malicious leader can keep a view for 5 minutes instead of 9 s, if it delays the batches of all but `f` replicas by less than 1 s. It can delay those `f`
  up to the censorship limit, and delay a rejoin for the length of its view. Fast honest leaders keep their views as long.
- A fast leader whose machine becomes slow keeps its view until a certificate takes 1 s.
- A benchmark of a minute meets one or two leaders, and perhaps no change of leader.

## With 10 replicas down

Run 4's code, with replicas 21 to 30 killed at the start of the measurement and the leader alive: p50 781 ms and p99 1,137 ms, and a gateway p99 of
1,111 to 1,359 ms at the surviving banks. Every vote is needed, so each retransmission on any link delays a block. The killed banks' gateways had 2.0 to 3.6 s,
which made the overall p99 2,353 ms.

## Open

With a fast leader, a retransmission on the origin's path to the leader is the largest cause left: 44% of the slowest 2% in run 4. A second copy of each batch on the
consensus lane would hide it. It was not built, because the leader would check those signatures twice and charge the origin for a discarded batch.

**Three views are too few to judge by.** In one of three final runs the first leaders were in Asia, US west and Europe. All three have Asian replicas in their nearest quorum, so the next Asian
replica found a share of 2/3 and extended its view; it led for 70 s, and that run's p99 was 936 ms against 541 and 582 ms. A minimum of five or six views would make this rarer, and lengthen the
time of 5 s views after each start and epoch change. It is untried.
