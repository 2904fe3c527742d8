package org.zinnia.testbed.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A time span in which each gateway has a constant rate. Times count from the start of the load.
 *
 * @param hotBanks the bank that sends each of the profile's shares
 */
public record LoadPeriod(
    Scenario scenario,
    double startSeconds,
    double endSeconds,
    double rate,
    List<Integer> hotBanks) {

  /** Splits the load at each {@link Event.ChangeLoad}. */
  public static List<LoadPeriod> splitLoad(Scenario scenario) {
    LoadProfile load = scenario.load();
    double loadEndSeconds = (double) load.getEndMicros() / 1e6;
    List<LoadPeriod> periods = new ArrayList<>();
    double startSeconds = 0;
    double rate = load.rate();
    List<Integer> hotBanks = IntStream.range(0, load.hotBanks().shares().size()).boxed().toList();
    for (Scenario.TimedEvent timed : scenario.events()) {
      if (timed.event() instanceof Event.ChangeLoad change) {
        double endSeconds = Math.min(loadEndSeconds, load.warmupSeconds() + timed.atSeconds());
        periods.add(new LoadPeriod(scenario, startSeconds, endSeconds, rate, hotBanks));
        startSeconds = endSeconds;
        rate = Objects.requireNonNullElse(change.rate(), rate);
        hotBanks = Objects.requireNonNullElse(change.hotBanks(), hotBanks);
      }
    }
    periods.add(new LoadPeriod(scenario, startSeconds, loadEndSeconds, rate, hotBanks));
    return periods;
  }

  public boolean isHotGateway(int gateway) {
    ClusterShape shape = scenario.shape();
    return hotBanks.contains(shape.getBank(gateway))
        && gateway / shape.replicaCount() < scenario.load().hotBanks().gatewayCount();
  }

  /** The other gateways of a hot bank are idle. Those of the other banks share the rest evenly. */
  public double computeRate(int gateway) {
    ClusterShape shape = scenario.shape();
    LoadProfile.HotBanks profile = scenario.load().hotBanks();
    int bank = shape.getBank(gateway);
    if (isHotGateway(gateway)) {
      return rate
          * profile.shares().get(hotBanks.indexOf(bank))
          / Math.min(profile.gatewayCount(), shape.countGateways(bank));
    }
    if (hotBanks.contains(bank)) {
      return 0;
    }
    double hotShare = profile.shares().stream().mapToDouble(Double::doubleValue).sum();
    int hotBankGatewayCount = hotBanks.stream().mapToInt(shape::countGateways).sum();
    return rate * Math.max(0, 1 - hotShare) / (shape.gatewayCount() - hotBankGatewayCount);
  }

  public double computeRate(int[] gateways) {
    return Arrays.stream(gateways).mapToDouble(this::computeRate).sum();
  }
}
