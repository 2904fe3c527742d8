# After false clocks were corrected, no bank could pay

**Found by** an independent test of the payment index, on real processes. All clocks were a year ahead for longer than the retention. After their correction and an epoch change, every new order was `TOO_OLD`.

**Cause.** The ledger lowered the expiry time and kept the horizon's height. `SigningHorizon` took a proof only for a greater height, so clients kept the false time of the epoch's start. Without their entries the horizon could not move.
The earlier fix had been tested only in the ledger.

**Fix.** The client also takes the horizon of a higher block of the epoch if its height is equal.

**Test.** The client's `RetentionTest.sendsNewOrdersOnceALaterBlockLowersAFalseExpiryTime`.

**Cost.** None. A library of 0.4.0 still needs another client's entries to move the horizon, or a second epoch change.
