# An unpaid id with the nil UUID was reported as paid

**Found by** a code review, and shown with the commands on in-process nodes.

**How it showed.** One id was paid with `--reference 00000000-0000-0000-0000-000000000000`. Through another journal, a second id with the same values exited with 0 and the first one's receipt.

**Cause.** The library reads the nil UUID as no reference, so it ignored the reservation that names the paid id.

**Fix.** The commands reserve no nil UUID, as a reference or as a UETR, and exit with 1 before they send a transfer. An id that is already paid with it can still be repeated, and `transfer find` still takes it.

**Rejected, by reasoning.** Honouring that reservation in the library would make it refuse other programs' transfers without a reference.

**Cost.** A file that has the nil UUID as a placeholder must omit it. A pending transfer of version 0.2.0 with that UETR must be cancelled before its file runs again.

**Test.** `PaymentFileTest.refusesTheNilUuidAsAStatedReference`.
