# An incident export started from a forged snapshot

**Found by** a code review. `incident export` exited with 0 on a backup whose snapshot retired keys had forged.

**Cause.** It lacked [the check](retired-keys-certify-a-snapshot.md) of `backup restore` and `export-accounts`.

**Fix.** It loads the snapshot with the same check.

**Cost.** The blocks after such a snapshot are executed twice. Until a checkpoint has an honest signer in the newest committee, the export needs the whole log.

**Test.** `ExportAccountsTest.refusesAStateThatRetiredKeysCertifiedForARealBlock`.
