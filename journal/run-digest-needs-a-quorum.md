# A run's digest needs a quorum of names

## Problem

The design accepted a run of the payment index that `q - 1` other seats name, so that a wiped replica could complete its index while ten seats are down.
At 31 seats that is 20 names, and the promises cover 20 faulty seats.

They could give a wiped or damaged replica a run that lacks some keys. The index is not under the state root, so nothing would show it.
That replica would report those payments as absent, and would prepare a block that executes them again. Its vote and their 20 make a certificate.
Every other replica follows a certified block by its recorded outcomes, so the second payment would become final. Nobody has signed twice, so there would be no proof, and only `log verify` would find it.
A run with invented keys would likewise skip or reject valid payments.

## Options

| Names | Faulty seats that can invent a run | Wiped replica while exactly `q - 1` others answer |
|---|---|---|
| `q - 1` | 20 | Fetches the runs |
| `q` | 21, which can certify any block already | Builds the index from the backfilled blocks |

## Decision

`q`. No liveness is lost, because the blocks are always a source. The cost is time in the last column's case: writes need that replica, and wait for its backfill of the retention.
That case has eleven seats out of service, one more than the bound for writes without a pause.
Ten faulty seats that only withhold their names force the slower path, and stop no write.
