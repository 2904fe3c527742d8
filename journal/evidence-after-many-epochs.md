# A node refused receipts after many epochs

**Found by** an independent test based on other systems' bug reports. After 900 epochs of four seats, a receipt file exceeded the operator API's 16 MiB.

**Cause.** A file has every epoch record, so that the genesis verifies it, and `evidence submit` posted all of it.

**Fix.** The command omits the records if the node's epoch covers them, and the node verifies by its own. A client also stores the records of one response with one write, not one for each.

**Cost.** One more request. The node does not check omitted records or the list of culprits; `zinnia verify` does.

**Open.** Files still grow with each epoch, up to the 128 MiB of any document. Ending that needs a file format that starts from a trust anchor, in both verifiers. `ManyEpochsTest` shows it.

**Tests.** `EpochRecordFilesTest.submitsAReceiptWithoutTheRecordsThatTheNodeHas` and `EvidenceSubmissionTest`.
