# The scrub did not read the balance files

**Found by** an independent test of the operator's tools.

**How it showed.** With a zeroed sector in `balances/`, `node scrub` said that every file was intact.

**Cause.** `FileScrubber` had no check for these files.

**Fix.** It verifies every checksum of each file, also in the archive, and deletes a damaged one. A statement then uses the next checkpoint's balances, which the damaged file had hidden. A lost object counts only if the archive passes the check of a node's start, because with a wrong URL every object appears lost.

**Rejected.** Verifying through the statement's reader. It caches chunks, and takes any read error for a missing file.

**Tests.** The two scrub tests of `BalanceFilesTest`.

**Cost.** A scrub reads about a 64th more. The file is not rebuilt.
