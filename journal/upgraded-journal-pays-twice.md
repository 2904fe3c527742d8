# An upgraded 0.1.0 journal paid another journal's orders again

**Found by** an independent test of the operator's procedures. Under 0.1.0 one journal paid a file, and a second one paid another transfer. After the upgrade the second journal paid the file again, with exit code 0.

**Cause.** The conversion counted every number up to the highest as known, but 0.1.0's commands skipped other journals' numbers silently. Format 1 also stores a sequence conflict as an ordinary final entry, so that number's payment was never imported, and a cancel of it reported `APPLIED`. Version 0.2.0's conversion has both errors.

**Fix.** The header of format 3 stores the end of the inherited numbers until the check has compared the retained ones with the log. It imports the missing transfers that have a reference, and marks conflicting entries as superseded. Their keys return the other journal's payment, and their references are free otherwise.
The existing reimport does not fit: it would release every open number of an intact journal, and import its own payments. Cancels and transfers without a reference were [added later](upgrade-ignores-cancels-and-nil-references.md).

**Cost.** Eight bytes in the header, until the comparison ends. The first start after an upgrade reads up to 1,000,000 receipts (the retention's count) before it sends, also for a journal that 0.2.0 created.

**Test.** `JournalUpgradeTest`.
