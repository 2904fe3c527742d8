package org.zinnia.testbed.scenario;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Group;

/**
 * The offered load: Poisson arrivals at a mean {@code rate} a second, or the rows of {@code trace}.
 *
 * @param zipfExponent the skew of account popularity; 0 is uniform
 * @param hotAccountShare the share of transfers that debit or credit account 0
 * @param groupLimit the most transfers under one signature
 * @param repeatShare the share of orders that another gateway of the bank repeats or cancels
 * @param followsFeeds whether the banks' event feeds are read
 */
public record LoadProfile(
    double rate,
    double durationSeconds,
    double warmupSeconds,
    double zipfExponent,
    long seed,
    HotBanks hotBanks,
    double hotAccountShare,
    Burst burst,
    int groupLimit,
    double repeatShare,
    boolean followsFeeds,
    @Nullable Trace trace) {

  /** A file with more rows than this is bulk, and its transfers are not interactive. */
  public static final int MAXIMUM_INTERACTIVE_ROW_COUNT = 100;

  /** The rows a second above which several load processes share a bank of a trace. */
  public static final int BUSY_BANK_RATE = 10_000;

  /** Each period's transfers arrive within its first {@code durationSeconds}. */
  public record Burst(double periodSeconds, double durationSeconds) {
    public static final Burst NONE = new Burst(1, 1);
  }

  /** Each hot bank sends one of {@code shares}, through at most {@code gatewayCount} gateways. */
  public record HotBanks(List<Double> shares, int gatewayCount) {
    public static final HotBanks NONE = new HotBanks(List.of(), Integer.MAX_VALUE);
  }

  /** The rows of a trace that share a time and a gateway. */
  public record FileKey(long offsetMicros, int gateway) {}

  /** Each of {@code busyBanks} has more than {@link #BUSY_BANK_RATE} rows in some second. */
  public record Trace(Path file, Set<FileKey> bulkFiles, BankSet busyBanks) {}

  public static LoadProfile createSteady(
      double rate, double durationSeconds, double warmupSeconds, boolean followsFeeds) {
    return new LoadProfile(
        rate,
        durationSeconds,
        warmupSeconds,
        1,
        1,
        HotBanks.NONE,
        0,
        Burst.NONE,
        Group.MAXIMUM_ITEM_COUNT,
        0,
        followsFeeds,
        null);
  }

  public LoadProfile withRepeatShare(double share) {
    return new LoadProfile(
        rate,
        durationSeconds,
        warmupSeconds,
        zipfExponent,
        seed,
        hotBanks,
        hotAccountShare,
        burst,
        groupLimit,
        share,
        followsFeeds,
        trace);
  }

  public long getWarmupMicros() {
    return Math.round(warmupSeconds * 1e6);
  }

  public long getEndMicros() {
    return Math.round((warmupSeconds + durationSeconds) * 1e6);
  }
}
