# The export accepted an uncovered debit of a new account

**Found by** an independent test of the operator's tools.

**How it showed.** An account was opened after the backup, got 500 and paid 400. With only the debit's receipt, `backup export-accounts` exited with 0 and gave it a credit limit of 400.

**Cause.** `LaterAccounts` checked the balances before it inferred the accounts that only a transfer reveals. A test expected that, for a funding account whose approvals had no receipts. But the export cannot tell such an account from one whose credit is missing.

**Fix.** The check follows the inference.

**Test.** `ExportAccountsTest.keepsThePaymentsOfAccountsThatWereOpenedAfterTheBackup`, which now expects the refusal.

**Cost.** The debits of a new funding account need the receipts of its approvals, or `--confirmed-receipts`.
