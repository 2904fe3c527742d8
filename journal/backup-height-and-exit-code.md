# A backup's height and exit code overstated it

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A backup during a catch-up was "complete up to 179", and every tool ended at 46. | It printed the committed tip, but a catch-up stores the certificate last. | It prints the certified height. A backup during a recovery is incomplete. |
| A failed `backup create` exited with 3, which means that it restores. | Every I/O error mapped to 3. | `create` and `verify` exit with 3 only after a result. |
| `log verify` called a corrupt backup valid, with 402 of 963 entries. | A read-only store keeps the valid prefix. | The tools use `openWholeLog`, which refuses reported corruption, and checks a backup's manifest and last record. `log verify` reads every file of a backup. |

The first attempt made every read-only open throw. That broke the test of the recovery report, which needs the prefix.

**Cost.** `log verify` reads a backup twice. A node's corrupt log cannot be exported until a start or a scrub has repaired it.

**Test.** `BackupCommandTest`.
