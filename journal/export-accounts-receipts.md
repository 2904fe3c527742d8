# `export-accounts` dropped final transfers and applied an invented one

**Found by** independent tests of the operator's tools, and of faults from public bug reports.

| How it showed | Cause | Fix |
|---|---|---|
| Receipts behind a symbolic link were ignored. | The walk followed no link, and filtered by name. | It follows links, reads every file, lists what it skips, and refuses a dangling link or a path without receipts. |
| Retired keys invented a payment, despite a current anchor. | The command used the backup's epochs. | It starts from the anchor's. |
| Every receipt from before a key change was refused. | Only a path to the winner counted, and no replica was left to supply one. | See below. |
| A payment from a later funding account was refused. | Approvals were ignored. | A quorum of approvals opens the account or sets the limit. Without their receipts, the transfer itself proves the account and its currency. |

The second and third conflict: a real and an invented receipt of a closed epoch look alike. Accepting all up to the winner's height would keep the forgery. The signers tell them apart.
If more of them still have seats than may be faulty, one is honest and signed before the epoch closed, and the record then shows whether the block can have been displaced.
Once too many keys have retired, nothing offline proves the block. `--confirmed-receipts` then applies it on the word of the bank that pays.

A receipt is now also compared with the backup's blocks and used numbers, because a later independent test showed that a transfer on both sides of a fork counted twice.

**Cost.** An empty `--receipts` directory is an error.

**Test.** `ExportAccountsTest`.
