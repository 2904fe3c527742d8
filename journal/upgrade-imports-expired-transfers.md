# An upgrade imported the journal's own expired transfers

**Found by** an independent test of the comparison of converted journals. With a higher retention count after the upgrade, a new key whose transfer equalled an expired one was `APPLIED`, and nothing was paid. Pending submissions also lost their numbers.

**Cause.** The comparison took every transfer that the journal lacked for another journal's.

**Fix.** Only a compaction drops entries, so the old header's next sequence number bounds the expired ones. An import below it has `UNKNOWN_SENDER_FLAG`. Such a payment answers the key from which its reference is derived, and other keys are refused. Skipping these numbers would pay another journal's orders twice. The comparison releases open numbers only if an open submission has an imported reference.
A second independent test found three gaps in that fix. The conversion's own compaction must raise the bound. A possibly expired rejection must refuse a new key too. And a key that had a sequence conflict still gets the payment of its order.

**Cost.** One flag, and eight more bytes in the header until the comparison ends. A recurring payment with one reference needs a new reference. A journal that 0.2.0 converted from 0.1.0 refuses another journal's order with a stated reference, instead of returning its receipt, which makes a payment file with that row invalid. That remains an expected failure.

**Test.** `JournalUpgradeTest.refusesANewKeyForAPossiblyExpiredTransfer` and `answersTheKeyOfAPossiblyExpiredDerivedReference`.
