# The relays left pooled connections without auto-commit

**Found by** an independent tester's reading. With a pool that does not reset the mode, the application's next statement on that connection would never commit.

**Cause and fix.** `Sql.runTransaction` turned auto-commit off and left it so. It now restores the mode after a commit or a successful rollback. That costs nothing.

**Test.** `SqlTest`.
