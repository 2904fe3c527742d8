# The console's search missed reverted payments

**Found by** an independent test of the console in a browser.

**How it showed.** After a fork, the search said "Nothing found" for a reversed credit, above the row that listed it. A payment whose outcome had changed looked like any other. Also, a key with a pasted space found nothing, an error from the conflict stayed after the recovery, and no reference showed as the nil UUID.

**Cause.** `PaymentSearch` asked only the index of the surviving log. That has no reference for a rejected transfer, and a payee sees only applied ones.

**Fix.** The search also runs the scan behind the incident's table, restricted to the entries that the query names, so the two cannot disagree. If the scan is unavailable, the result says so. It tries a key with and without the white space at its ends. The page repeats the search when the replica's state changes, and says what a reference cannot find.

**Rejected.** Searching the table's rows: the page has only 200. A cache of changed payments: an order that was not executed can be paid at any time.

**Tests.** `ChangedPaymentSearchTest`, `PaymentSearchTest`, and `console.test.ts`.

**Cost.** After a fork, each search reads all displaced blocks. Searches therefore have two permits of their own, and cannot delay the status. An ordinary rejection is still not found by its reference.
