# A replayed gateway lost its limits

**Found by** an independent test of [the random admin numbers](admin-number-collision-reverted-transfers.md), which caused it.

**How it shows.** During a fork, two programs of one bank each register a gateway and limit it to 10. After the recovery, one gateway pays 5,000. The limit was only saved, and its submission fails with `PaymentConflictException`. Release 0.4.0 skipped the registration too, so that gateway could not pay.

**Cause.** A registration has a random sequence number and survives. A limit has the lowest free number, which the winner has used.

**Fix.** Limits get random numbers too. `gateway limit` found saved limits by scanning consecutive numbers, and now looks up the admin's numbers that are used but not in the checkpoint. The two lists are one replica's claims, and only verified receipts count, so a lie causes only the old rejection.

**The same mistake elsewhere.** A revocation could lose its number while the registration survived. It is random too.

**Rejected.** A number derived from the gateway and the version costs no interval. But a repeated change would get the first one's `APPLIED` after a later change has replaced it.

**Cost.** One interval of 16 bytes for each such command, so a bank reaches the 32,768 intervals sooner, from which its numbers are consecutive again. A limit is still rejected if the winner has a limit of the same gateway with that version.

**Tests.** `CommandsAcrossForkTest.keepsTheLimitAndTheRevocationOfGatewaysBesideOtherAdminEntriesOfTheWinner`, `SignedGroupTest.numbersTheLimitOfANewGatewayLikeItsRegistration` and `MemberControlsTest.continuesFromAnEarlierChangeUnderARandomNumber`. Two older tests needed a new trigger for the same assertions: `signsARevocationAgainIfTheWinnerUsedItsNumber` first uses 32,768 intervals, and `reportsThatAnEarlierChangeWhichItsReplicaHidesIsInForce` has a replica that hides the number.
