package org.zinnia.testbed.scenario;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The offered load: Poisson arrivals at a mean {@code rate} a second, or the rows of {@code trace}.
 *
 * @param zipfExponent the skew of account popularity; 0 is uniform
 * @param hotBankShare the share of transfers that bank 0 sends; 0 spreads them over all gateways
 * @param hotAccountShare the share of transfers that debit or credit account 0
 */
public record LoadProfile(
    double rate,
    double durationSeconds,
    double warmupSeconds,
    double zipfExponent,
    long seed,
    double hotBankShare,
    double hotAccountShare,
    Burst burst,
    @Nullable Path trace) {

  /** Each period's transfers arrive within its first {@code durationSeconds}. */
  public record Burst(double periodSeconds, double durationSeconds) {
    public static final Burst NONE = new Burst(1, 1);
  }

  public static LoadProfile createSteady(
      double rate, double durationSeconds, double warmupSeconds) {
    return new LoadProfile(rate, durationSeconds, warmupSeconds, 1, 1, 0, 0, Burst.NONE, null);
  }

  public long getWarmupMicros() {
    return Math.round(warmupSeconds * 1e6);
  }

  public long getEndMicros() {
    return Math.round((warmupSeconds + durationSeconds) * 1e6);
  }
}
