# The import's report did not say whether an order was paid

**Found by** an independent test of the upgrade, with the real release 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| An `UNPAID` instalment ended as a duplicate, and was never paid. | The old library paid a reference any number of times. The import saw the reference's payment, and said nothing. | `REFERENCE_PAID` cancels the key, because applications take a duplicate for paid. `REFERENCE_SHARED` lists open orders of which only one can be paid. |
| A paid row ended as a conflict. | Of two payments under one key, the lower gateway won, and the line had no outcomes. | The payment of an open order wins, since its application will ask. The line has each attempt's outcome. |
| A repeated import listed a paid row as `CANCELLED`. | It read the row's present state and gateway as the old ones, and never asked the ledger about the key. | The conversion stores both. The import looks up each key without an old entry, and reports `PAID` or `REJECTED`, or `UNKNOWN` after the retention. |

The new columns alone were not enough: a journal has no state after the upgrade, and tables that 0.4.0 has converted lack them. In those, a finished row without an old entry can only have finished since the upgrade.

`transfer find` showed only the newest of several old payments with one reference, because the index keeps one for each bank. Listing all needs a scan of the whole history or another index format. So it now marks such an answer as possibly incomplete, and `--from` lists them.

**Tests.** `ImportPlanTest`, `OldOrderTableTest.readsARowThatWasAdoptedAndPaidSinceTheConversion`, and the repeated import in `JournalImportTest`.

**Cost.** Two more columns in a converted table. If two open orders have paid under one key, one still ends as a conflict, and only the report shows that it is paid.
