# An output replaced a private key

**Found by** an independent test of faults from public bug reports. `transfer get --receipt gateway.key` and `trust export admin.key` replaced the key with JSON, and exited with 0.

**Cause.** An atomic rename replaces whatever has the name. `receipt finalize`, `evidence export`, `--results` and `--status-report` did the same, and each replaced a symbolic link instead of its target.

**Fix.** `DurableFiles.resolveOutput` follows links, and allows only an absent file, an empty one, or one of the same kind. `--receipt` and `--results` are checked before anything is sent. All other outputs create a new file.

**Cost.** A damaged earlier output must be deleted by hand.

**Test.** `OutputFilesTest`.
