# `transfer find` reported a paid reference as failed

**Found by** an independent test of the payment commands.

**How it showed.** The command exited with 1, "the range has only failed attempts", in two cases. A retry was applied and saved while finality was delayed. Or the replicas refused the caller's revoked key.

**Cause.** The scan of a range ends at the final height, and nothing covered the blocks above it. And a refusal is an `InvalidDataException`, whose default exit code is 1.

**Fix.** After the scan, the command also asks the index, which has the saved payments. It exits with 1 only if that lookup has succeeded, and it names a payment outside the range. A refusal and too many matches give 3.

**Rejected.** Exit code 3 unless a final block ends the range. A range without `--to` never ends, so a rejected attempt could not have been reported.

**Test.** `TransferFindTest`.

**Cost.** One more lookup. During an outage, a range with only failed attempts exits with 3.
