# A replaced admin key still signs committee changes (open)

**Found by** a review of the project's own records.

**How it shows.** After `member rotate-admin-key`, the old key counts for committee changes, waivers and upgrades until the next epoch begins. A thief of 21 such keys could still change the committee, unless the banks start that epoch first, as the manual advises.

**Cause.** These documents must verify without the ledger, from the epoch records alone, and a record has the admin keys of its epoch's start.

**Options considered.** None has been built.

| Option | What stands in the way |
|---|---|
| Replicas ignore a signature of a replaced key | Replicas can disagree on whether the rotation is final, and would reject each other's reports. After 11 rotations no change could pass, not even the one that starts the epoch. |
| The new key signs, with a proof of the rotation | It changes the epoch record, which gateways and verifiers of 0.4.0 must keep reading. |
| A final rotation closes the epoch by itself | Any one bank could then stop writes until 25 seats have reported, without the check that `proposal submit` makes. |
| The same, only after more than `f` rotations | It ends the theft of a quorum, but not of one key, and still stops writes if seven seats are down. This is the most promising. |

**Test.** `refusesAChangeWhoseQuorumNeedsReplacedAdminKeys` in `ChangePreconditionTest`, an expected failure.
