# Adopting orders back and forth overflowed the order numbers

**Found by** a reading of the relays, in an independent test. Within 200 adoptions between two gateways, `adoptOrders` failed.

**Cause.** It added the other gateway's whole counter to its own, so both grew like the Fibonacci numbers.
**Fix.** It reserves only the range from the other gateway's first open order to its last.

**Test.** `OrderRelayTest.keepsTheOrderOfOpenOrdersThroughManyMutualAdoptions`.
**Cost.** One more query for each adoption.
