# The library forgot verified epochs at a restart

**Found by** the project's own review of retired keys.

**Symptom.** A gateway that did not call `persistEpochs` began at its anchor again after each restart. Until it had fetched the newer records, retired keys could give it an invented final receipt.

**Cause.** Only the commands stored records by default.

**Fix.** The commands' rule moved into the library. A history from `Documents.readAnchor` knows its `AnchorFile`, and a runtime stores its records beside that file, or else in the user's state directory. A runtime from a bare `Genesis` has no file, and stores nothing.

**Test.** `AnchorFileRuntimeTest.remembersTheVerifiedEpochsAfterARestart`.

**Cost.** The library writes `FILE.epochs` after an epoch change. If that file is damaged, the constructor throws, as the commands do.
