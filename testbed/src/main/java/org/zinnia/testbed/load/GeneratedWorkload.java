package org.zinnia.testbed.load;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.TransferRequest;

/**
 * Poisson arrivals for some gateways, at their share of the whole rate. The debit account follows a
 * Zipf distribution over the gateway's bank, and the credit account one over all accounts.
 */
final class GeneratedWorkload implements Workload {
  private static final int MAXIMUM_AMOUNT = 1000;
  private static final int HOT_BANK = 0;
  private static final int HOT_ACCOUNT = 0;

  /**
   * The rate rises linearly during this part of the warm-up, while every JVM is still compiling.
   */
  private static final double RAMP_FRACTION = 0.8;

  private final ClusterShape shape;
  private final LoadProfile profile;
  private final int[] hotGateways;
  private final int[] otherGateways;
  private final double hotRate;
  private final double totalRate;
  private final ZipfSampler creditSampler;
  private final List<ZipfSampler> debitSamplers;
  private final RandomGenerator random;
  private final double rampSeconds;
  private double smoothSeconds;

  GeneratedWorkload(ClusterShape shape, LoadProfile profile, int[] gateways) {
    this.shape = shape;
    this.profile = profile;
    rampSeconds = RAMP_FRACTION * (double) profile.getWarmupMicros() / 1e6;
    hotGateways =
        Arrays.stream(gateways).filter(gateway -> shape.getBank(gateway) == HOT_BANK).toArray();
    otherGateways =
        Arrays.stream(gateways).filter(gateway -> shape.getBank(gateway) != HOT_BANK).toArray();
    int hotCount = Math.ceilDiv(shape.gatewayCount(), shape.replicaCount());
    int otherCount = shape.gatewayCount() - hotCount;
    double hotShare =
        profile.hotBankShare() > 0 && otherCount > 0
            ? profile.hotBankShare()
            : (double) hotCount / shape.gatewayCount();
    hotRate = profile.rate() * hotShare * hotGateways.length / hotCount;
    totalRate =
        hotRate + profile.rate() * (1 - hotShare) * otherGateways.length / Math.max(1, otherCount);
    creditSampler = new ZipfSampler(shape.accountCount(), profile.zipfExponent());
    debitSamplers =
        IntStream.range(0, shape.replicaCount())
            .mapToObj(bank -> new ZipfSampler(shape.countAccounts(bank), profile.zipfExponent()))
            .toList();
    random = new SplittableRandom(new SplittableRandom(profile.seed()).nextLong() + gateways[0]);
  }

  @Override
  public @Nullable TransferRequest createNextRequest() {
    do {
      smoothSeconds += random.nextExponential() / totalRate;
    } while (smoothSeconds < rampSeconds && random.nextDouble() * rampSeconds > smoothSeconds);
    LoadProfile.Burst burst = profile.burst();
    double phaseSeconds = smoothSeconds % burst.periodSeconds();
    double micros =
        1e6
            * (smoothSeconds
                - phaseSeconds * (1 - burst.durationSeconds() / burst.periodSeconds()));
    if (totalRate == 0 || micros >= (double) profile.getEndMicros()) {
      return null;
    }
    int[] gateways = random.nextDouble() * totalRate < hotRate ? hotGateways : otherGateways;
    int gateway = gateways[random.nextInt(gateways.length)];
    int bank = shape.getBank(gateway);
    int debitAccount = debitSamplers.get(bank).sampleIndex(random) * shape.replicaCount() + bank;
    int creditAccount = creditSampler.sampleIndex(random);
    if (random.nextDouble() < profile.hotAccountShare()) {
      debitAccount = bank == HOT_BANK ? HOT_ACCOUNT : debitAccount;
      creditAccount = bank == HOT_BANK ? creditAccount : HOT_ACCOUNT;
    }
    if (creditAccount == debitAccount) {
      creditAccount = (creditAccount + 1) % shape.accountCount();
    }
    return new TransferRequest(
        (long) micros, gateway, debitAccount, creditAccount, 1 + random.nextInt(MAXIMUM_AMOUNT));
  }
}
