# Overloaded uplinks

## Problem

On 31 machines, 185 to 220 bytes arrived for each transfer once the links were busy, and goodput fell. A batch that was merely late was requested from three holders, and from three more every 40 ms. The copies overtake new batches, which makes more of those late.

Our first guess was that the copies were the whole cause. They were not. The links of a full uplink do not share it equally. [The window](overload.md) follows the acknowledgements of a quorum, so up to `f` links fall behind without a bound.
Their peers cannot vote, a wait expires, and the leader is replaced.

## Steps

13 replicas as processes on one shared machine, with the emulated `reference` network and limited uplinks. The offered load was about twice the capacity. Each row is one run of 30 s.

| Step | Uplink, Mbit/s | Saved a second | Leaders |
|---|---|---|---|
| One holder, after twice the recent lateness | 20 | 10,300 | 7; stalls of 1.1 s |
| And a rate limit at the origin, lowered by 10% in each congested Δ | 20 | 9,900 and 10,400 | 2 and 1; stalls of 0.8 and 0.4 s |
| And one decrease in 4Δ, no acceleration while queues exist, and no early fetch while the uplink is full | 40 | 31,400; 33,400 in the last 10 s | 1; stalls of 0.6 s |

The origins' highest sustained rates suggest capacities of about 13,000 and 36,000; neither was measured by a run of its own. Fixed traffic takes more of the smaller uplink, so the last row is not comparable with the others.
Copies were about 12% of the batches in the second row, and 4% in the third.

In the simulator with 31 seats and twice the links' capacity, the first step alone did not help: 16,200 a second against 15,900, with three changes of leader in both.

## Options

| Option | Result |
|---|---|
| Wait for the slowest link | Not built. A faulty peer could then stop an origin. |
| A shorter target for the window | Not built. Heartbeats, checks and pauses already add 80 to 100 ms, and a target below such noise shrinks the window to nothing. |
| Count the backlogged links | Not built. The first `f` starve unnoticed. |
| **Queues on most links, and a backlog on one** | Chosen. The faulty seats cannot cause the first. The peers' own uplinks can, so the second is needed too, and the rate stays above 60% of its value at the start of the congestion. |
| Always ask one holder | Rejected. Faulty holders then cost a step each time, and one of nine seeds of the test with withheld bursts failed. A holder is now asked alone only if it answered its last request. |

## Overloaded processors

In the simulator, 31 seats were offered twice the signatures that they could check. At 30,000 a second for 30 s, and at 120,000 for 12 s, they committed 97% of the capacity or more after the first 3 s, and the leader stayed.
But the origins' shares were uneven: in 3 s one committed 2,033 entries and another 23,430, and the p99 reached 2.6 s, or 7.3 s at the lower rate.

The cause was at the voters. A leader takes a batch that has waited 2Δ only once it is due, and voters checked proposed batches first, which took all of their time. Such an origin stayed in that state, because its next batches were late too.
Overdue batches of light origins now get a fifth of the checks. The table has 31 seats at 30,000 checks a second, from the fourth to the twelfth second of one run each, without the leader's own share.

| Option | An origin's entries in 3 s | Worst p99 of a period, ms |
|---|---|---|
| Before | 965 to 4,800 | 3,250 |
| **Overdue batches get a fifth** | 2,208 to 3,800 | 1,390 |
| Also a window of at least the median origin's throughput | 2,602 to 3,200 | 1,160 |

- **Wrong guess:** the window's halving. That floor alone made it worse: 579 entries, and 3,560 ms. With both, ten seats and a fast leader had 938 to 3,170 after a change of view, so the floor was not kept.
- Without the bound of a fifth, overdue batches starved the proposals in one of four runs, and nothing committed.
- Charging the checks of proposed batches to their origin left one origin with nothing for 3 s. A smaller credit for an idle origin changed little.
- The leader's own origin still gets twice a share, because it need not wait for an acknowledgement.

## Acknowledgements

They took 9% of the core thread at 775 batches a second. A seat's promises are now a linked list, so that adding one takes one lookup less, and a commit takes none for each seat. The gain was not measured.

## What remains

- The rate starts unlimited, so the first seconds of an overload still fill the links.
- A queued batch is sent even if its peer has fetched a copy meanwhile.
- A saturated disk was not measured.
