package org.zinnia.testbed.record;

import java.util.List;
import java.util.Map;
import org.zinnia.consensus.api.BlockStep;

/**
 * When one replica first reached each step of a block that it committed.
 *
 * @param samples one random transfer of each of the replica's own batches in the block
 */
public record BlockTrace(long height, Map<BlockStep, Long> stepMicros, List<Sample> samples) {
  /** {@code entryCount} is that of the transfer's batch, and so the sample's weight. */
  public record Sample(
      int gateway, long orderNumber, int entryCount, long admissionMicros, long batchMicros) {}

  /** Returns the time of {@code step}, or of the next one if it was omitted. */
  public long getMicros(BlockStep step) {
    return stepMicros.entrySet().stream()
        .filter(reached -> reached.getKey().compareTo(step) >= 0)
        .min(Map.Entry.comparingByKey())
        .orElseThrow()
        .getValue();
  }

  /**
   * Returns when the replica had reached {@code step} and all earlier ones that it did not omit.
   */
  public long getCompletionMicros(BlockStep step) {
    return stepMicros.entrySet().stream()
        .filter(reached -> reached.getKey().compareTo(step) <= 0)
        .mapToLong(Map.Entry::getValue)
        .reduce(getMicros(step), Math::max);
  }

  public boolean hasStep(BlockStep step) {
    return stepMicros.containsKey(step);
  }
}
