# Retired keys could set the balances of an export

**Found by** an independent test of the operator's tools. After every replica key was replaced, the old keys certified another state for a real block. With that snapshot in a real backup,
`export-accounts` exited with 0 and gave an account 8,000,000 more. Only `log verify` noticed.

**Cause.** The tools checked who certified the backup's tip, and then executed from any snapshot that its own epoch had certified.

**Fix.** A snapshot without an honest signer in the newest committee must lead to a later checkpoint that has one, or else follow from the genesis. `backup restore` checks the same.

**Cost.** Such a backup is executed before it is restored. Without a later checkpoint, it needs the whole log.

**Test.** `ExportAccountsTest.refusesAStateThatRetiredKeysCertifiedForARealBlock`.
