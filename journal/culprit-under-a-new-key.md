# A culprit whose proof arrives after its key change: not fixed

**Found by** simulator sweeps. Seats 2 and 3 of 4 equivocate, a decision changes the key of seat 2, and then the proof arrives. Only seat 3 counts as proven, and the recovery waits for the silent seat 2.

**The evident fix** counts a proof against a continued seat's earlier keys. Released gateways forbid it. This is an argument from their code, and no code was tried.

- In 0.1.0 and 0.2.0, a record is valid if its signers and the seats whose *present* key is proven make a supermajority, or if it has a document that an admin quorum signed.
  Here that is 3 seats where 4 are needed. Honest replicas can make neither a signature of the new key nor such a document, so every record that they can make stops those gateways for good.
- Those gateways also compute the next committee themselves, and remove only a seat whose present key is proven.

| Other option | Why not |
|---|---|
| Delay key changes until proofs have arrived | The culprits choose when one arrives. |
| Sign a waiver with every key change | A waiver names its seats, and the honest ones are not known in advance. It also lowers every bound. |
| Do not freeze | With at most `f` faulty seats the recovery ends anyway. More than `f` stop writes by silence. |

A fix needs a new version of the epoch record, and every gateway upgraded first. Until then a fresh seat or a waiver ends the wait, and the status names the seat.
`ContinuedCulpritTest.excludesASilentCulpritWhoseProofArrivesAfterItsKeyChange` is the expected failure. The simulator's `WRITES_RESUME` keeps its exception.
