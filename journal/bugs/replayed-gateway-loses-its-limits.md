# A replayed gateway loses its limits (open)

**Found by** an independent test of [the random admin numbers](admin-number-collision-reverted-transfers.md), which caused it.

**How it shows.** During a fork, two programs of one bank each register a gateway and limit it to 10. After the recovery, one gateway pays 5,000. The limit was only saved, and its submission fails with `PaymentConflictException`. Release 0.4.0 skipped the registration too, so that gateway could not pay.

**Cause.** A registration has a random sequence number and survives. A limit has the lowest free number, which the winner has used.

**Not fixed.** Random numbers for limits would hide them from `gateway limit`, which finds saved limits by scanning consecutive numbers. Numbering only a new gateway's first limit beside its registration has not been tried. The random numbers stay, because without them a fork reverts saved transfers.

**Test.** `numbersTheLimitOfANewGatewayLikeItsRegistration` in `SignedGroupTest`, an expected failure. It checks the number, not a whole fork.
