# A journal whose claims were rejected for ever

**Found by** simulator seed 1069, before the release, once open orders were checked in runs with fresh seats too.

After a failover, nine orders never ended. The client sent over 500 claims with an outdated previous token, and used up nine numbers after each.

**Cause.** Two claims of other journals became final together. For the first, `ClaimTracker` called a handler before it moved its anchor. That handler applied the second, and the anchor then went back to the first.

**Fix.** The anchor moves before any handler is called. `SeededRunTest` has the seed.
