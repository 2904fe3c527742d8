# UDP trials starved TCP on a shared uplink

**Found by** an independent test of the core.

**How it showed.** Seven replicas each sent 215 kB/s through an uplink of 280 or 400 kB/s, behind which UDP was limited to 8 kB/s. Writes paused for up to 3 s, and honest leaders were removed.

**Cause.** Each link probed at about 170 kB/s for 1.5 s, whatever arrived, and links that degrade together probed together. Each acknowledgement of a peer's probes was also padded to full size.

**Fix.** A trial ends once its deliveries fall behind the required rate. One `TrialScheduler` for each node spaces the starts by what each link's last trial sent.
Packets between trials are not padded, and no longer count as deliveries of the next trial.

**Wrong guess.** The first attempt had only the early end and the scheduler, and 30 links still sent 280 kB/s. That was taken for long trials, but it was the padding.

**Cost.** After a long limit, links return to UDP one after another, about a second apart, and use TCP until then.
If the round trip grows by over 100 ms meanwhile, trials fail until its minimum has followed, for up to a minute.

**Test.** `ThrottledPathTest.boundsTheProbesOfAllLinksOfANode`.
