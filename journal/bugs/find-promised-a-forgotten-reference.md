# `transfer find` said that a forgotten reference pays once

**Found by** an independent test of the clients, on real processes.

**How it showed.** A range had only a rejected attempt, and a later payment of the reference was beyond the retention. The command said "The ledger pays a reference once, so keep it if you pay again". Doing so paid twice.

**Cause.** The sentence holds only within the retention.

**Fix.** The command now says that, and says to search from the first attempt until now before paying again. That search reads the blocks, so it finds a forgotten payment. The exit code stays 1, which describes only the range.

**Test.** `TransferFindTest.saysThatAReferencePaysOnceOnlyWithinTheRetention`.

**Cost.** None. The ledger still pays a forgotten reference again, as [the manual](../../docs/payments.md#creation-times) says.
