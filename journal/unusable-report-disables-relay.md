# An unusable old report disabled the relay of the fresh one

**Found by** an independent test of the epoch change's relay.

**How it showed.** A machine reported a branch and was lost before anyone had its blocks. Its bank got a fresh seat, which one other seat could not reach. That seat never got the fresh report, and the recovery waited for the link.

**Cause.** A replica asked for no report of a seat of which it held one. A relaying seat also always sent the first that matched, which was the old one.

**Fix.** The request names the seats with unusable reports, as the status does for direct links. A relaying seat sends each peer the matching reports in turn.

**Cost.** None beyond one report in each response.

**Test.** `BrokenLinkEpochChangeTest.relaysTheFreshReportOfASeatWhoseOldReportIsUnusable`. Without the fix it fails for one of its three banks.
