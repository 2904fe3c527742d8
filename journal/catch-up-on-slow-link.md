# A replica on a slow link discarded its downloads

**Found by.** Two independent tests of the core. At 200 kB/s from each peer a replica kept 13 of 60 MB of blocks. At 300 kB/s in all, a state of 8 MB never arrived.

**Cause.** Requests expired after a fixed time, and a late answer was dropped because its blocks were requested again. A state download was dropped whole after 6.3 s, and a failed attempt restarted at once.

**Fix.** `RequestTable` remembers expired requests, accepts their answers, and counts them against the window. `RequestTimeout` rises on a useful late answer, or on expiries at more than `f` seats. A state download starts with two requests, keeps chunks across manifests, and takes late ones. Its holder keeps the state while answers are queued. After a failed attempt, blocks get twice its time. New blocks now take 78% of the links, and the replica with the state is active after about 90 s.

**Options and wrong guesses.** Accepting any unrequested block would let a faulty peer shadow honest answers. A backoff on silence for headers delayed a catch-up after an outage (`LateReplicaTest`). With the timeout alone, the state still took over 150 s and 43 MB of traffic; it passed with fewer parallel requests, which also outlive a silent peer.

**Cost.** If `f + 1` connected seats withhold answers, a retry can take 34 s instead of 2.1 s, and [134 s after late answers](one-slow-seat.md). A state download needs three more round trips to reach 16 requests.

**Test.** `SlowLinkSyncTest`.
