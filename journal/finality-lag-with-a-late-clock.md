# A restart with a late clock hid a finality delay

**Found by** `BlockFinalityTest.keepsTheDelayAndItsAdviceThroughARestart`, when an unrelated change gave the restarted replica another random clock offset.

**How it showed.** In the simulator, with finality stopped for 30 s, 10 of 12 restarts reported a lag of 0.

**Cause.** The start dated the lowest block that is not final by the node's wall clock alone, so a clock behind block time gave no age.

**Fix.** It uses the later of that clock and the committed tip's time.

**Cost.** None known.

**Test.** `BlockFinalityTest.keepsTheDelayThroughARestartWithAClockThatIsBehind`.
