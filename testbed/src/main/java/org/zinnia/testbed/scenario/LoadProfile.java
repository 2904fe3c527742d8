package org.zinnia.testbed.scenario;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Group;

/**
 * The offered load: Poisson arrivals at a mean {@code rate} a second, or the rows of {@code trace}.
 *
 * @param zipfExponent the skew of account popularity; 0 is uniform
 * @param hotBankShare the share of transfers that bank 0 sends; 0 spreads them over all gateways
 * @param hotAccountShare the share of transfers that debit or credit account 0
 * @param groupLimit the most transfers under one signature
 * @param repeatShare the share of orders that another gateway of the bank repeats or cancels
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
    int groupLimit,
    double repeatShare,
    @Nullable Path trace) {

  /** Each period's transfers arrive within its first {@code durationSeconds}. */
  public record Burst(double periodSeconds, double durationSeconds) {
    public static final Burst NONE = new Burst(1, 1);
  }

  public static LoadProfile createSteady(
      double rate, double durationSeconds, double warmupSeconds) {
    return new LoadProfile(
        rate,
        durationSeconds,
        warmupSeconds,
        1,
        1,
        0,
        0,
        Burst.NONE,
        Group.MAXIMUM_ITEM_COUNT,
        0,
        null);
  }

  public LoadProfile withRepeatShare(double share) {
    return new LoadProfile(
        rate,
        durationSeconds,
        warmupSeconds,
        zipfExponent,
        seed,
        hotBankShare,
        hotAccountShare,
        burst,
        groupLimit,
        share,
        trace);
  }

  public long getWarmupMicros() {
    return Math.round(warmupSeconds * 1e6);
  }

  public long getEndMicros() {
    return Math.round((warmupSeconds + durationSeconds) * 1e6);
  }
}
