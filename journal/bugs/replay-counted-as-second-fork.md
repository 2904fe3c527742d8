# The testbed took the first fork's replay for the second fork's conflict

**Found by** two runs of `scenarios/fork-twice.json` on release 0.4.0.

**How it showed.** `attacks_happened` failed with "an honest replica froze before the sides were joined", for the second fork. Every other check passed.

**Wrong guess.** The adversary was thought to leak a certificate, perhaps through the excluded replicas or the gateways. The same schedule in the simulator froze nobody early, in 6 seeds with 10 replicas and 3 with 31. On seven real processes it failed at the first attempt, although the progress lines showed both honest replicas `ACTIVE` until the heal.

**Cause.** Nothing leaked. A replica reports `RECOVERING` in epoch 1 for about a second while it replays the first fork. The check took any frozen sample of epoch 1 before the second heal for an early detection. The same mistake made "no honest replica reported the conflict" unable to fail for a second fork.

**Fix.** `StatusTimeline` tells the replay that begins an epoch from the conflict that ends it, and both checks use that.

**Test.** `StatusTimelineTest`. The record of the failed run passes the new checker, and `PromiseCheckerTest` still finds a real early detection.

**Cost.** None.

**Not explained.** One earlier run of a single cross-view fork was detected at once. That was in epoch 0, so it had another cause, and no record of it remains. In 200 simulated cross-view attacks, of which 183 forked, with up to 500 ms of jitter and pauses of up to 3 s, no honest replica froze early.

Four runs of a cross-view fork on seven real replicas, with three busy cores, froze nobody early either. By reading, every call of a gateway passes the cut links, and the clients of one runtime present only their own receipts. One assumption remains: the adversary starts after 700 ms, and does not check that every process has cut its links by then. The promise check's early detections have a plain cause, since a quarter of its forks do not isolate the hosts.
