# A reserved id was paid twice after an outage

**Found by** an independent test of the payment commands. An id was paid with a stated reference. Without a quorum, a standby got the same row without one, and paid it after the outage.

**Cause.** The command checked the id's reservation once, on an incomplete journal. The id then entered the journal, which exempted it from the check.

**Fix.** `KeyResolver` decides, whenever a key needs a number, and so on a complete journal. It refuses a key that is paid with a reference reserved for it or derived from it, and sends none that has reserved only other references. The command also repeats its check before it reserves.

**Rejected.** Requiring a complete journal in the command: an intact journal could no longer send through one replica, and a pending key would stay unchecked.

**Cost.** Up to four more journal lookups for each transfer with a key.

**Tests.** In `ReservedPaymentTest`: `refusesAKeyThatIsPaidWithItsReservedReference` and `sendsNoKeyThatHasReservedAnotherReference`, each for every state of the key.
