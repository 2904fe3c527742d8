# A rate limit for UDP stopped writes

**Found by** an independent test of the transport. With UDP shaped to 8 kB/s and TCP free, no receipt arrived for 40 s.

**Cause.** A link left UDP only after silence or heavy loss. A shaper passes acknowledgements, and the congestion window kept the loss low.
A link that did leave returned with the next probe.

**Fix.** `ThroughputMonitor` times the delivery of what each lane holds. If that takes over 1.5 s and three round trips while the link carries under 64 kB/s,
the link moves to TCP. After this, or heavy loss, probes back off from 5 s to 160 s. The same case then had a longest pause of 1.0 s and a median latency of 0.14 s.

**Rejected, by reasoning.** The delay alone, or a window at its minimum, also describes an overloaded uplink, where TCP is worse. The control lane alone misses a limit that starves only batches.

**Cost.** Each new trial of a limited path delays messages by about 2 s. A path under 64 kB/s for both protocols now uses TCP when it is full. A limit above that rate is treated as an overload.
A link can stay on TCP for 160 s after the limit ends. An independent test with round trips of 280 ms, 3% loss and 4,000 transfers a second then had a median latency of at least 7.8 s instead of 0.66 s.
A shorter backoff would delay messages more often while a limit lasts, and was not tried. `ThrottledPathTest.returnsToUdpSoonAfterALongRateLimitEnds` is an expected failure.

**Test.** `ThrottledPathTest`.
