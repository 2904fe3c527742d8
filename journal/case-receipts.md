# A case ignored a reverted receipt, and called piped files invalid

**Found by** an independent test of the auditor's tools.

**How it showed.** `zinnia verify BUNDLE RECEIPT` had no finding on an applied receipt that the bundle lists as reverted. Two valid receipts from pipes were invalid. An invalid case still wrote the banks' CSV files.

**Cause.** `CaseAudit` kept only a bundle's summary, the command read each file twice, and each bundle published its files by itself.

**Fix.** The documents are verified first, and a bundle's displaced blocks and reverted entries are compared with their receipts. `CaseFile` reads a pipe once, and refuses a piped bundle with exit code 2.

**Test.** `VerifyCommandTest.findsTheDisplacedReceiptOfACaseInItsBundle`, `readsEachPipeOfACaseOnceAndRefusesAPipedBundle` and `writesNoReversalFileForAnInvalidCase`.
