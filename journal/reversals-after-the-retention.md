# Finding what became of a displaced payment id

**Problem.** A reversal needs the surviving result under a displaced entry's key. A sequence number had one use, and its index was kept forever. A payment id differs in three ways, each of which gives a wrong disposition with a plain lookup:

| Case | A plain lookup says | Correct |
|---|---|---|
| The id was used and forgotten before the fork | `KEPT`, from the old payment | Only results above the fork count. |
| The id is used again long after the replay | The newest result | The first one above the fork. |
| The index has dropped the heights of the fork | Nothing, for ever. A feed from height 0 would stop at this incident. | The result in the replay. |

These were found by reading, not in a run. `SurvivingResultsTest` has one chain with all three.

**Choice.** `SurvivingResults` looks above the fork, and repeats the lookup below a result's horizon, so the usual case costs one lookup. Once the ledger has forgotten the fork's height, it indexes the blocks from the fork to the end of the replay in memory, at 8 bytes for each entry, and asks the payment index only for the later heights.
The switch depends on the forgotten height, not on the files that a replica still has. An incomplete index within the retention is a refusal, never "unused".

**A wrong guess.** The first version did that only for feeds, and a presented receipt got no reversal proof after the retention. That looked like a harmless limit. With a small retention, 20 of 3,000 simulator seeds showed that its holder then waits forever. Both now use one lookup.
If no replica has the receipt's branch, its checkpoint height stands for the fork, and the search is limited to 2^24 entries, since retired keys can invent such a header.

**Rejected.** Keeping the runs of each fork forever needs a second rule for deletion, transfer and backups. Scanning to the tip is unbounded.

**Cost.** After the retention, a payment that the client sent again after the replay, and that the ledger has since forgotten, shows as reverted without a receipt, as it did directly after the replay. The feed has its later execution as an ordinary event.

**Audits.** `log verify` could have used the replica's runs, but nothing certifies them, and a forged backup could omit the first of two payments. It builds a scratch index while it executes.
