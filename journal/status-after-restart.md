# The status hid a finality delay and a wrong transport key

**Found by** an independent test of the core, and by a rerun of the operator's fault scripts.

**How it showed.** With finality stopped for minutes, a restarted node reported a lag of 0, which resolved the paging alert. A node with a seat's replica key and another transport key said only that no peer had answered.

**Cause.** Only live commits dated the blocks that are not final. A node finds its seat by its transport key, so it took itself for an observer.

**Fix.** `Finalizer` dates the lowest such block by its header at the start. `LocalFaults` names the mismatch of the two keys until peers answer.

**Cost.** After a long stop, a node reports delayed finality until it has the peers' certificate.

**Test.** `BlockFinalityTest.keepsTheDelayAndItsAdviceThroughARestart` and `StatusCauseTest.namesATransportKeyThatIsNotTheSeats`.
