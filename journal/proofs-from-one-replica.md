# An excluded bank omitted itself from exported evidence

**Found by** an independent test of the audit tools. `evidence export --genesis` wrote a valid file without one culprit, whenever that bank's replica was asked first.

**Cause.** `QueryClient.listProofs` took the answer of one seat of the genesis, before it had learned the later epochs.

**Fix.** It fetches the epoch records first, and unites their proofs with those of every seat. A proof is kept only if it names a replica key that no earlier one names for its epoch.

**Cost.** The call waits up to 5 s for a replica that hangs.

**Test.** `ProofListingTest`.
