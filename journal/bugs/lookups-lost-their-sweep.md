# Gateways repeated their lookups at other replicas

**Found by** reading [the sweep's pause](../receipts-after-a-fork.md), and in the replicas' logs of `peak-fork-long` on 31 machines. Its receipts took 102.5 s.

**How it showed.** At five replicas whose logs were read, a quarter to a half of the requested ids were dropped, because their streams had closed. The drops began about 20 s after writes resumed, long before the timeout of 48 s. Replica 5 got 2.2 million ids at first, and 2.4 million more while it answered them. The payment index took 41% of its sweep's time, and the one task at a time the rest.

**Causes.**

1. A gateway that moved for the sake of its new transfers sent all its open lookups to the next replica. That one had passed their blocks, and began another pass. The logs do not say why the gateways moved.
2. The timeout counted from the request, also while answers arrived. A pause of 30 s left 18 s for the sweep. A mock replica shows this; that run's pauses were too short for it.
3. The sweep ran one task at a time unless 40% of the machine was idle, as [the feeds did](feeds-never-current-after-fork.md).

**Fix.** An abandoned stream keeps its lookups while it has answered one in the last 9 s. The timeout of 48 s restarts with each answer. Both end after 192 s. The sweep runs at the workers' priority, and is limited to one task only while receipts are late.

**Tests.** In `SuccessorLookupTest`: `staysForASweepThatFollowsAPauseAndOutlastsTheTimeout`, `keepsItsLookupsAtAReplicaThatItHasLeftOnlyWhileThatAnswersThem` and `leavesAReplicaThatSpreadsItsSuccessorsOverMinutes`.

**Cost.** A faulty replica that answers a few lookups can delay the others for 192 s instead of 48. A gateway whose first answer takes over 48 s still moves.
