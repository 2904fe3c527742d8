# A receipt far above the tip stopped a side without a proof

**Found by.** An independent test of the core. A saved receipt of the other side of a fork, over 64 blocks ahead, left a side in `NO_QUORUM` for good, with "writes resume by themselves".

**Cause.** The certificate became the committer's target, and the replica waited for headers that no peer had.

**Fix.** `UnreachedCertificates` stores it. It reaches consensus only with its header, so the chain grows until it passes the height or rank, which shows the conflict. After 10 s the replica refuses writes and names a possible fork. A certificate from a peer still becomes the target; it is then retained and gets the same status.

**Options and wrong guesses.** The first fix let a replica vote again when its target was unavailable. The side still stopped: the certificate spread as a view entry, and the twins saw their own signatures and stopped signing.

**Cost.** A receipt no longer starts a catch-up before its header arrives. If the certificate comes in a single peer message, the side stays stopped until the sides meet.

**Test.** `PresentedCertificateTest`.
