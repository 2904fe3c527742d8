# A client with a backlog moved every 3 s

**Found by** a review of two fixes, [one in the replica](false-wait-of-another-bank.md) and [one in the library](backpressure-keeps-a-client.md).

**How it showed.** With seven mock replicas that all had a queue and reported no wait, a client moved 16 times in a minute. No move shortened its backlog. It was not seen on real processes.

**Cause.** A replica reports only the waits of its own bank's gateways. So one that is overloaded by other banks looks free, and every interval with backpressure starts a comparison.

**Fix.** From the second move on, each move doubles the stagnant intervals before the next comparison, up to 24 s. That client now moves 6 times. A backlog that shrinks resets that. Reporting the other banks' waits again would bring the first bug back.

**Test.** `BackpressureTest.movesLessAndLessOftenIfNoReplicaShortensItsBacklog`.

**Cost.** The third lying replica in a row keeps a backlog for 6 s instead of 3, the fourth for 12, and later ones for 24.
