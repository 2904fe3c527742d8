# A same-view attack that always forks

**Problem.** `fork-accomplices.json`, `fork-flood.json` and `fork-twice.json` each failed `attacks_happened`
once on a starved machine: one side committed nothing, and the run ended in `NO_QUORUM`.

**Method.** Those runs left no message trace, so the failure was reproduced in the simulator: a same-view
fork at a random time, with jitter, and a random replica paused every 500 ms. A seed counts if the first
conflicting commits of both sides are in one view within 90 s. *Slow* is 500 ms of jitter and pauses of up to 3 s;
*starved* is 1 s and up to 6 s.

| Code | 7 replicas, slow | 4, slow | 7, starved | 4, starved |
|---|---|---|---|---|
| Before | 86 of 100 | 92 of 100 | 165 of 300 | |
| Agreement only | 89 | 93 | | |
| Late batches accepted only | 97 | 97 | 271 | |
| Both | 100 | 100 | 238 | 256 |
| Agreement, and batches requested again (chosen) | | | 299 | 299 |

In the two seeds that remain, the views of both sides advanced, but the first side completed no commit in time.
With 31 replicas and jitter alone, 12 of 12 seeds forked before and after, so jitter was the wrong suspect.

## Causes

**The larger one was in the product.** A voter requested a missing batch four times, in about 2 s, then forgot
it, and refused the answer when it came. The proposal then waited for good. Among honest replicas the view times
out and hides this; the adversary holds its shared view open, so the side stayed in it. Accepting late answers
was the first fix. It was not enough: a batch also expires from the pool after 30 s while the proposal waits for
another one. That is why the agreement, which starts the fork later, made the starved case worse. Now the voter
requests whatever its first waiting proposal lacks, for as long as it waits, which covers both.

**The malicious replicas chose the shared view separately**, each from its own view 700 ms after the command.
Near a view change they can differ, and then wait for each other. `ForkAgreement` replaces the delay by a barrier:
each announces the view in which it stopped voting, and all take the maximum. Further races were found by reading
and closed with it, without being measured singly:

- The leader could propose before the second side had left the old view, and so below a lock there.
- The second side could get the proposal before the adversary held its batches.
- One honest commit vote released the malicious timeouts, although the next leader might not hear of that lock.

**One more cause showed only at peak load.** `peak-fork.json` forked, but in no single view: the first side committed in
view 9, and the second began at view 11. After its commit the first side's malicious replicas released their timeouts. The
second side's signer counted those too, and with the timeouts of its own slow replicas it assembled a certificate that ended
the view. The simulator runs above had no spare double signer, so they could not reach a quorum that way. The signer now
assembles none until its side is locked. A scripted test fails before the change and passes after it, as do 200 of 200 seeds with 4 of 7
malicious, 1 s of jitter and pauses of up to 4 s.

**Cost.** The shared view is now at least two above the last common one. With 31 replicas and 500 ms of jitter,
the first conflicting commits came after 7 to 12 s, against 5 to 10 s.

## A delayed side

The first side used to wait in the shared view for the second. After 13 s it reached its view limit and refused the proposal, and the attack stopped for good.
Now both wait in the view before it, where a timeout does no harm: the first side enters once the second is there, and the second follows.

The first version of this stalled with 20 seats. The second side's signer built the timeout certificate from votes that were meant for the first side, and never sent its own. It now gives that certificate to the whole side.
