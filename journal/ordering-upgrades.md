# Ordering an upgrade with committee changes

## The problem

In [the first design](staged-upgrades.md), an approval was a loose document. A seat that held it stopped signing and claimed it, and a quorum of claims started the switch. A later committee change revoked it. Nothing ordered the two, and only the data directory had the approval. Three bugs followed: [a revoked release was started](bugs/revoked-upgrade-switches-nodes.md), [a new trust anchor stranded a late node](bugs/new-anchor-strands-late-node.md), and [restored nodes forgot the approval](bugs/restored-nodes-forget-approval.md).

## Options

| Option | Why not, or why |
|---|---|
| The upgrade is an epoch change | It needs 25 seats, or all 4 of 4, so a seat that is down would stop it. Gateways of 0.4.0 could not read the new epoch record. |
| The approval is a log entry | A total order, but no upgrade while the log is stalled, which is when a corrected release is needed. One branch of a fork could hold it alone. |
| Reports cite the approval | A total order that works in a recovery. It changes the epoch record, which old gateways and both verifiers read. |
| No claim while a committee change is held, and nothing else | Half of the seats claim and sign nothing, and the other half wait for the change. Neither finishes. |
| Signed claims, which form a certificate that overrides a revocation | Faulty seats could withhold their own claims, and complete the certificate a year later. So could thieves of retired keys. |
| **Bracha's reliable broadcast, whose first round excludes a held committee change** | Chosen. It changes one peer message, and no document. |

The deadlock of the fourth option came from a rule that safety never needed: a holder stopped signing. Now a seat signs until its switch is certain, so the committee change always finishes if the upgrade does not. The second round gives what one round could not: if one correct seat switches, enough correct seats have stored a commitment to bring the others along, whatever they have heard of a revocation. [The protocol](../docs/protocol.md#governance) has the rules.

A first draft let `f + 1` commitments stop any node. Then 11 faulty seats with a long-revoked approval could have stopped every bank for good, with no seat left to sign their replacement. So a node that knows the revocation follows only while it has the release staged, and otherwise keeps signing.

The approval is not in the epoch records. Every replica stores the one of its running version and sends it on each new connection, so it lasts as long as one honest disk. `proposal submit` sends it again.

## The switch from 0.4.0

The old code performs it, so its three bugs remain for that one upgrade. The remedy had to be in the new release: started directly, it asks the seats for their releases, and runs if more than `f` have its protocol version. `scripts/test-upgrade` uses that for a node of 0.4.0 with a newer anchor.

## Cost

- One more message delay and one disk sync before the switch. Seats sign during both, so they do not add to the pause. This was not measured.
- No upgrade starts while a committee change is pending, also with `--force`. A stalled change must first be finished by fresh seats or a waiver.
- With more than `f` faulty seats, a revoked approval can switch a node that has kept the release staged.
