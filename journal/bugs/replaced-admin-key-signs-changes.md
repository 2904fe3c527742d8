# A replaced admin key still signs committee changes (open)

**Found by** a review of the project's own records.

**How it shows.** After `member rotate-admin-key`, the old key counts for committee changes, waivers and upgrades until the next epoch begins. A thief of 21 such keys could still change the committee, unless the banks start that epoch first, as the manual advises.

**Cause.** These documents must verify without the ledger, from the epoch records alone, and a record has the admin keys of its epoch's start.

**No fix holds against ten faulty replicas.** Compare two runs of 31 banks.

1. Fourteen machines are destroyed. The banks sign a change that gives them fresh seats, and a waiver for those and seven other seats. These 21 close the epoch. The manual promises this recovery.
2. The banks have rotated 21 keys. A thief of the old ones signs the same documents for 14 machines of its own, and seven faulty seats report the chain up to the first rotation.

The epoch records are the same. A gateway, a verifier or a replica that has not seen the rotations must accept the first, and so accepts the second. No correct seat signs anything in it, so no rule for correct replicas prevents it.
Only something that such a reader holds can end the old keys, and that is a new epoch's record or a trust anchor. The remedy in the manual, `committee-change --keep-seats` and then new anchors, does exactly that.

**Partial fixes.** None was built, because each gives faulty banks a way to stop writes, or stops no faulty replica.

| Option | What stands in the way |
|---|---|
| A final rotation closes the epoch, or the eleventh does | A freeze cannot be withdrawn, and needs 25 seats to end. Ten faulty banks rotate, wait for one more rotation, and go silent. Writes then stop until a waiver, although 21 seats are correct. |
| Replicas ignore a signature of a replaced key | After 11 rotations no document has a quorum, not even the change that starts the next epoch. |
| The same, unless the new key signs too | A faulty bank signs a change and rotates while it spreads. Some correct seats have frozen and others refuse their reports, until the banks sign again. If frozen seats accept everything instead, the thief waits for any freeze. |
| Only the node that gets the submission asks for both signatures | It would pass the test, and stop a thief without any peer link. One faulty replica gossips the document instead. Every bank would have to sign twice, in a new format of proposals. |
| The new key signs, with a proof of the rotation | Gateways and verifiers of 0.4.0 cannot read that record, and the old key must still count for readers that lack the proof. |

**Test.** `refusesAChangeWhoseQuorumNeedsReplacedAdminKeys` in `ChangePreconditionTest`, an expected failure.
