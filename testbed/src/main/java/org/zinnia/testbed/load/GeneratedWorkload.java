package org.zinnia.testbed.load;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.scenario.LoadPeriod;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.TransferRequest;

/** Poisson arrivals for some gateways, at their share of the whole rate. */
final class GeneratedWorkload implements Workload {
  /**
   * The rate rises linearly during this part of the warm-up, while every JVM is still compiling.
   */
  private static final double RAMP_FRACTION = 0.8;

  private final LoadProfile profile;
  private final int[] gateways;
  private final Iterator<LoadPeriod> periods;
  private final RandomGenerator random;
  private final TransferSampler sampler;
  private final double rampSeconds;
  private List<RateClass> rateClasses = List.of();
  private double totalRate;
  private double periodEndSeconds;

  /** The time of the last arrival, before bursts compress it. */
  private double smoothSeconds;

  /** Gateways with equal rates, which add up to {@code rate}. */
  private record RateClass(double rate, List<Integer> gateways) {}

  GeneratedWorkload(Scenario scenario, int[] gateways) {
    this.gateways = gateways;
    profile = scenario.load();
    periods = LoadPeriod.splitLoad(scenario).iterator();
    rampSeconds = RAMP_FRACTION * profile.warmupSeconds();
    random = new SplittableRandom(new SplittableRandom(profile.seed()).nextLong() + gateways[0]);
    sampler = new TransferSampler(scenario.shape(), profile, random);
  }

  @Override
  public @Nullable TransferRequest createNextRequest() {
    while (true) {
      smoothSeconds += random.nextExponential() / totalRate;
      if (totalRate == 0 || smoothSeconds >= periodEndSeconds) {
        if (!periods.hasNext()) {
          return null;
        }
        startPeriod(periods.next());
      } else if (smoothSeconds >= rampSeconds
          || random.nextDouble() * rampSeconds <= smoothSeconds) {
        return sampler.sampleRequest((long) (1e6 * applyBurst(smoothSeconds)), sampleGateway());
      }
    }
  }

  /** Poisson arrivals have no memory, so the last sample of the previous period is discarded. */
  private void startPeriod(LoadPeriod period) {
    smoothSeconds = period.startSeconds();
    periodEndSeconds = period.endSeconds();
    rateClasses =
        Arrays.stream(gateways)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    gateway -> period.computeRate(gateway), TreeMap::new, Collectors.toList()))
            .tailMap(0.0, false)
            .entrySet()
            .stream()
            .map(entry -> new RateClass(entry.getKey() * entry.getValue().size(), entry.getValue()))
            .toList();
    totalRate = rateClasses.stream().mapToDouble(RateClass::rate).sum();
  }

  private double applyBurst(double seconds) {
    LoadProfile.Burst burst = profile.burst();
    return seconds
        - seconds % burst.periodSeconds() * (1 - burst.durationSeconds() / burst.periodSeconds());
  }

  private int sampleGateway() {
    double position = random.nextDouble() * totalRate;
    int index = 0;
    for (; index < rateClasses.size() - 1 && position >= rateClasses.get(index).rate; index++) {
      position -= rateClasses.get(index).rate;
    }
    List<Integer> candidates = rateClasses.get(index).gateways;
    return candidates.get(random.nextInt(candidates.size()));
  }
}
