# Aborts shortened the retention

**Found by** an independent test of aborts and claims, before their release.

**How it showed.** With a retention of 40,000 submissions, a paid key was paid again after 39,000 rejected ones.

**Cause.** The expiry counted sequence numbers, and each abort takes one.

**Fix.** Each abort, also that of a gap, has one record by which the key tables count it. The expiry limit moves down by that count. Doubling the limit would not have covered the aborts of takeovers.

**Cost.** A gap's abort takes 96 bytes of disk.

**Tests.** `ClientJournalTest.countsNoAbortAgainstTheRetention`.
