# A culprit whose proof arrives after its key change: no fix is possible with static keys

**Found by** simulator sweeps. Seats 2 and 3 of 4 equivocate, a decision changes the key of seat 2, and then the proof arrives. Only seat 3 counts as proven, and the recovery waits for the silent seat 2.

**The evident fix** counts a proof against a continued seat's earlier keys. A first review rejected it because released gateways would refuse the epoch record. That is no reason, since a format can change. A second review found that the fix is unsafe in any format.

A signature has no time, and a retired key can be stolen, which is what a key change is for. Take two runs that are alike up to the decision that changes the key of seat 2.

- In **run 1** seat 2 had signed two conflicting votes before the change. The proof arrives afterwards, and seat 2 is silent.
- In **run 2** seat 2 has followed every rule, and its messages are delayed. After the change a thief finds its retired key, signs the same two votes, and sends the same proof.

Seats 0 and 1 receive the same messages in both runs, for as long as the delay lasts. If they exclude seat 2 in run 1, they do so in run 2, where a bank loses its seat for a delay and for no misbehavior of its own. That breaks promise 3.
Counting the seat toward the supermajority without excluding it is no better. After a routine change of all keys, whoever holds 24 retired keys and one seat could then sign an epoch record alone, and revert final transfers.
So seats 0 and 1 must wait in run 2, and therefore in run 1.

| Other option | Why not |
|---|---|
| Count only a proof that was known before the change | That is the present rule: a decision with a proof carries no continued seat. |
| Delay key changes until proofs have arrived | The culprits choose when one arrives. |
| Sign a waiver with every key change | A waiver names its seats, and the honest ones are not known in advance. It also lowers every bound. |
| Forward-secure signatures | A thief of a retired key could then sign no old vote. That needs another signature scheme in every proof, verifier and hardware module, and was not tried. |
| Do not freeze | With at most `f` faulty seats the recovery ends anyway. More than `f` stop writes by silence. |

Only the banks can tell the runs apart. A fresh seat or a waiver ends the wait, and the status names the seat.
`ContinuedCulpritTest.excludesASilentCulpritWhoseProofArrivesAfterItsKeyChange` is the expected failure, and `keepsADelayedSeatWhoseRetiredKeyIsStolen` is run 2. The simulator's `WRITES_RESUME` keeps its exception.

**A third review confirmed this argument,** and ruled out two more options. A seat could sign a digest of all its old votes with its new key, but a culprit omits one vote, which then looks like the thief's.
A vote that the log holds from before the change has a proven time, but the other one does not: in run 2 the thief adds a conflicting vote to that true one.
