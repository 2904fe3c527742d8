package org.zinnia.consensus.context;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.zinnia.protocol.committee.Thresholds;

/**
 * The wall clocks of the seats, from their heartbeats, and the block times that they permit. With
 * {@code f} faulty seats that tell each replica another time, the {@code f + 1}-th earliest clock
 * that a leader sees is never after the {@code f + 1}-th latest that a voter sees. So correct
 * replicas agree however wrong their own clocks are.
 */
public final class CommitteeClock {
  private static final long MAXIMUM_TIME_MILLIS = 1L << 60;

  private final ReplicaContext context;

  /** Each seat's wall clock minus this replica's monotonic time. It outlives the connection. */
  private final Map<Integer, Long> offsetMillisByBank = new HashMap<>();

  CommitteeClock(ReplicaContext context) {
    this.context = context;
  }

  public void recordClock(int bank, long wallClockMillis) {
    offsetMillisByBank.put(
        bank, Math.clamp(wallClockMillis, 0, MAXIMUM_TIME_MILLIS) - context.getTimeMillis());
  }

  /** Returns the time that a leader gives a block. It lies between two correct clocks. */
  public long getTimeMillis() {
    long[] clocks = listClocks(-1);
    return clocks[countOutliers(clocks)];
  }

  /** Returns whether no correct clock need have come near {@code timestampMillis} yet. */
  public boolean isAhead(long timestampMillis) {
    return timestampMillis > getLatestTimeMillis() + Timeouts.CLOCK_TOLERANCE_MILLIS;
  }

  /**
   * Returns the {@code f + 1}-th latest clock, which is not before any correct replica's {@link
   * #getTimeMillis}.
   */
  public long getLatestTimeMillis() {
    long[] clocks = listClocks(-1);
    return clocks[clocks.length - 1 - countOutliers(clocks)];
  }

  /**
   * Returns whether {@code timestampMillis} is far before every clock but that of {@code leader}.
   * At most one correct leader, the one with the earliest clock, can be led to such a time.
   */
  public boolean isBehindAll(long timestampMillis, int leader) {
    return timestampMillis < listClocks(leader)[0] - Timeouts.CLOCK_TOLERANCE_MILLIS;
  }

  /** Returns whether this replica would have chosen a much later time. */
  public boolean isBehind(long timestampMillis) {
    return timestampMillis < getTimeMillis() - Timeouts.CLOCK_TOLERANCE_MILLIS;
  }

  private int countOutliers(long[] clocks) {
    return Math.min(
        Thresholds.getFaultBound(context.getCommittee().getSize()), (clocks.length - 1) / 2);
  }

  /** Returns the known clocks in ascending order, always including this replica's. */
  private long[] listClocks(int omittedBank) {
    long nowMillis = context.getTimeMillis();
    int ownBank = context.getPeers().getOwnBank();
    LongStream others =
        Arrays.stream(context.getCommittee().getBanks().toArray())
            .filter(bank -> bank != ownBank && bank != omittedBank)
            .mapToObj(offsetMillisByBank::get)
            .filter(Objects::nonNull)
            .mapToLong(offsetMillis -> nowMillis + offsetMillis);
    return LongStream.concat(others, LongStream.of(context.getEnvironment().getWallClockMillis()))
        .sorted()
        .toArray();
  }
}
