# A rate limit for UDP stopped writes

**Found by** an independent test of the transport. With UDP shaped to 8 kB/s and TCP free, no receipt arrived for 40 s.

**Cause.** A link left UDP only after silence or heavy loss. A shaper passes acknowledgements, and the congestion window kept the loss low.
A link that did leave returned with the next probe.

**Fix.** `ThroughputMonitor` times the delivery of what each lane holds. If that takes over 1.5 s and three round trips while the link carries under 64 kB/s,
the link moves to TCP. After this, or heavy loss, it returns only after a `ThroughputTrial`: 1.5 s of full-size probes, while the messages stay on TCP. The same case then had a longest pause of 1.0 s and a median latency of 0.14 s.

**Rejected, by reasoning.** The delay alone, or a window at its minimum, also describes an overloaded uplink, where TCP is worse. The control lane alone misses a limit that starves only batches.

**First attempt.** The link returned with one probe, after a backoff from 5 s to 160 s. Each return to a limited path delayed messages by about 2 s, and the link stayed on TCP for up to 160 s after the limit.
An independent test with round trips of 280 ms, 3% loss and 4,000 transfers a second then had a median latency of at least 7.8 s instead of 0.66 s.
Trials of 3 s with pauses of 10 s came back too late for `LinkProtocolTest.fallsBackToTcpAndReturns`. A trial that stops at a growing delay was not built, since TCP itself causes one on a shared uplink.

**Cost.** A link offered about 56 kB/s of probes while a limit lasted, until [a later fix](udp-trials-starved-tcp.md). A path under 64 kB/s for both protocols now uses TCP when it is full. A limit above that rate is treated as an overload.
A limit that allows bursts of over 96 kB can pass the trial, and then the backoff applies as before.

**Test.** `ThrottledPathTest`.
