# One possibly paid row made a repeated file invalid

**Found by** an independent test of the refusal of possibly expired transfers.

**How it showed.** Another journal of 0.1.0 had paid a row with a UETR or a `reference`. With a converted journal the file exited with 1, had no results, and its unpaid rows stayed unsent. The message said that the id "was used for a different transfer".

**Cause.** The commands could not tell this refusal from that of a key with other values.

**Fix.** The refusal is an `AmbiguousTransferException`. Its row is `PDNG`, the command prints the old transfer's sequence number, and the other rows are sent. A single transfer or cancel exits with 3.

**Rejected.** `RJCT` with `AM05`, because the row may be paid.

**Not fixed.** The row gets no receipt. An unpaid order that equals an expired one has the same journal and log, and would get it too.

**Cost.** The file exits with 3 until that row is removed or has a new reference.

**Test.** `PaymentFileTest.paysTheOtherRowsOfAFileWithAnAmbiguousReference`.
