# An excluded replica with two keys never said so

**Found by** an independent test of the core.

**How it showed.** A replica in the middle of a routine key change was proven faulty. Its status stayed `CONFLICT`, said "Keep this node running", and once advised replacing two honest banks. The alert for `EXCLUDED` could not fire.

**Cause.** The status required a proof against every loaded key.

**Fix.** A replica is excluded if one of its keys is proven, and none of the others has a seat.

**Test.** `ExcludedStatusTest`.
