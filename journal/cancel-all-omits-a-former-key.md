# A return was paid after cancel --all on its standby

**Found by** an independent test of the upgrade fixes.

**How it showed.** A standby had only reservations for a return that 0.2.0 had left pending on another host. Its `cancel --all` exited with 0, and the other host then paid the return.

**Cause.** The standby stored the return's new key, and had reserved the UETR for the former one.

**Fix.** `return-keys` has both keys. The former one counts once the message has reserved its alias, so that another message's return is not cancelled.

**Cost.** One more lookup for each stored return without `RtrId`.

**Test.** `PaymentFileTest.cancelsAReservedFormerKeyOnlyForTheMessageWithItsAlias`.
