# Transport on lossy long paths

At 60,000 transfers a second each replica link carries 230 kB/s, and 2.4 MB/s from a bank that sends a third. A loss-based
congestion control sustains about `1.22 × MSS / (RTT × √loss)`: 34 kB/s at 300 ms and 3%. The choice was therefore between
ignoring random loss and multiplying connections. [The runs](first-version-figures.md#loss) compare two choices.

| Choice | Result at 60,000 a second, 1% to 3% loss |
|---|---|
| One CUBIC connection for each lane | 269 saved a second. A backlog had formed at 3,000 a second, during the ramp. Six replicas ended in `NO_QUORUM`. |
| BBR, set on each socket | All transfers saved; p50 816 ms, p99 6,287 ms. |
| Several CUBIC connections | Not built. By the formula the worst link needs 7, and 70 for the large bank. |
| QUIC | Not built. |

BBR stays. It needs no host-wide setting if the kernel allows it.

An earlier BBR run is not in the table, because two machines' records were not collected in time, so it was not checked. Its
gateway processes that were read saved every transfer, with p99 from 1.4 to 1.8 s at 14 of 16 banks and 6.4 and 9.8 s at the other two.

## Open

The tail comes from single replicas that lag for several seconds: two of them had fetched 90 and 111 MB of blocks, the median 1 MB or less.
What starts a lag was not found. Candidates are BBR's minimum-RTT probe and repeated loss of one segment. Once behind, a replica
needs a round trip for headers and more for blocks before each commit, so it recovers slowly.
