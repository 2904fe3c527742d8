# The locale changed idempotency keys and class names

**Found by** independent tests of the payment commands, and of faults that other projects have reported.

**Symptoms.** `--idempotency-key Müller-17` paid twice between a job with `LC_ALL=C` and a UTF-8 terminal, and `Möller-18` got the receipt of `Müller-18`.
Under `ar_SA`, every pacs file was "newer than this release supports".

**Causes.** The JVM decodes arguments in the locale's encoding, and replaces each undecodable byte with U+FFFD. `String.formatted` uses the default locale's digits, also in a class name.

**Fix.** `CommandRunner` refuses any argument with U+FFFD, and sets the default locale to `Locale.ROOT`. That covers file names and the record of signed waivers too.
A single-byte locale decodes UTF-8 without an error, so a key that is not ASCII also needs a UTF-8 locale, and normalization form C.

Allowing only ASCII, as CSV files do, would have left users unable to repeat an existing key. Normalizing a key would have paid an existing one again.

**Cost.** Such a key is now refused outside a UTF-8 locale.

**Test.** `ProcessEnvironmentTest`. Its first check of digits passed without the fix, because `InvalidDataException.require` already used the root locale. It now reads a real message.
