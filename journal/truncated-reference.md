# A truncated reference was padded and paid

**Found by** an independent test of the payment commands: a `--reference` without its last digit was paid under another UUID, which the payee could not match.

**Cause.** picocli converts a `UUID` option with `UUID.fromString`, which accepts short groups.

**Fix.** The option goes through `Payment.parseReference`, like those in files. It costs nothing.

**Test.** `ProcessEnvironmentTest.refusesATruncatedReference`.
