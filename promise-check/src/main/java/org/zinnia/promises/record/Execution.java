package org.zinnia.promises.record;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a client was told about one executed entry.
 *
 * @param id as in {@link Order}
 * @param transfer null for a cancel or an admin entry
 * @param outcome APPLIED, CANCELLED or the reason of a rejection
 * @param block null if the response has no receipt
 * @param gatewayIndex the sender; null unless the library has reported the entry
 */
public record Execution(
    String id,
    @Nullable Transfer transfer,
    String outcome,
    int epoch,
    long height,
    @Nullable Block block,
    boolean isFinal,
    @Nullable Integer gatewayIndex) {
  /** HTTP responses name no epoch. */
  public static final int UNKNOWN_EPOCH = -1;

  /** The block, and the entry's index in it. HTTP events state only the hash and the time. */
  public record Block(String hash, long timeMillis, boolean isReplay, int entryIndex) {
    public static final int HASH_LENGTH = 12;
  }

  public boolean isApplied() {
    return outcome.equals("APPLIED");
  }

  /** Ignores the finality, and compares the epochs and blocks only if both are known. */
  public boolean isSameAs(@Nullable Execution other) {
    return other != null
        && id.equals(other.id)
        && Objects.equals(transfer, other.transfer)
        && outcome.equals(other.outcome)
        && (epoch == other.epoch || Math.min(epoch, other.epoch) == UNKNOWN_EPOCH)
        && height == other.height
        && (block == null || other.block == null || block.hash.equals(other.block.hash));
  }
}
