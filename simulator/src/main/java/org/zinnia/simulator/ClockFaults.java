package org.zinnia.simulator;

import java.time.Duration;
import java.util.random.RandomGenerator;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;

/**
 * The clocks of a run with a small retention. All of them skip ahead together, so that the horizon
 * moves within the run, and some are false.
 */
final class ClockFaults {
  private static final long MAXIMUM_ERROR_MILLIS = Duration.ofHours(12).toMillis();

  private final Cluster cluster;
  private final RandomGenerator random;
  private final long retentionMillis;

  /** The banks whose clocks can be behind. More than the fault bound would void the retention. */
  private final BankSet slowBanks;

  ClockFaults(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
    retentionMillis = cluster.getGenesisHistory().getGenesis().getRetention().minimumMillis();
    Committee committee = cluster.getGenesisHistory().getCommittee();
    // A recovery excludes the malicious seats, and so lowers the fault bound.
    int honestCount = cluster.getHonestBanks().size();
    slowBanks =
        RandomChoices.selectBanks(
            random, committee.getBanks(), Thresholds.getFaultBound(honestCount));
  }

  void changeClocks() {
    switch (random.nextInt(12)) {
      case 0 -> setClockErrors(slowBanks, -MAXIMUM_ERROR_MILLIS);
      case 1 -> {
        BankSet banks = cluster.getGenesisHistory().getCommittee().getBanks();
        setClockErrors(
            RandomChoices.selectBanks(random, banks, random.nextInt(1, banks.size())),
            MAXIMUM_ERROR_MILLIS);
      }
      case 2, 3 -> cluster.getHosts().forEach(host -> host.setWallClockOffsetMillis(0));
      default -> cluster.advanceWallClocks(random.nextLong(retentionMillis));
    }
  }

  private void setClockErrors(BankSet banks, long limitMillis) {
    for (Host host : cluster.getHosts(banks)) {
      long errorMillis = (long) (random.nextDouble() * limitMillis);
      cluster.getTrace().recordEvent(host, "the clock is off by " + errorMillis + " ms");
      cluster.getCoverage().countEvent("FALSE_CLOCK");
      host.setWallClockOffsetMillis(errorMillis);
    }
  }
}
