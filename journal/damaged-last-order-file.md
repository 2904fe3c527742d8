# A damaged last-order file stopped every gateway of a database

**Found by** a code review, and shown on real processes with PostgreSQL.

| Damage to the file of gateway 0:2 | Result for the relay of 0:1, also after the file's deletion |
|---|---|
| One bit of the sequence number | It stored `lost_sequence=1099511627777`, which stops all relays until an irreversible skip to that number. |
| Truncation | `run()` had ended with an `InvalidDataException`. |

**Cause.** The file had no checksum, and a relay did not retry after damage to another relay's file.

**Fix.** The file, which no release has written, ends with a CRC-32C. While another relay's file is damaged, a relay sends nothing, logs the path and retries each second.

**Rejected.** Ignoring a damaged file. It can be the only record of a lost order.

**Cost.** Four bytes.

**Test.** `OrderRelayTest.recordsNoLossFromADamagedLastOrderFileOfAnotherGateway`.
