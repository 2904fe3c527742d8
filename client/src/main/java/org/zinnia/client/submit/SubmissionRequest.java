package org.zinnia.client.submit;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;

/**
 * One call of {@code submit} or {@code cancel}.
 *
 * @param id null for an admin entry that takes the next unused sequence number
 * @param operation a cancel if the caller names no operation
 * @param isCancel whether a cancel is sent in place of {@code operation}
 */
public record SubmissionRequest(
    @Nullable String idempotencyKey,
    @Nullable EntryId id,
    Operation operation,
    @Nullable Instant createdAt,
    boolean isCancel) {
  private static final Duration MAXIMUM_CLOCK_LEAD = Duration.ofMinutes(1);

  /** Returns whether an order of {@code createdAt} could be sent after its id is forgotten. */
  public static boolean isInFuture(Instant createdAt, Instant now) {
    return createdAt.isAfter(now.plus(MAXIMUM_CLOCK_LEAD));
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code createdAt} is in the future or before 1970.
   */
  public static void checkCreationTime(Instant createdAt, Instant now) {
    if (isInFuture(createdAt, now) || createdAt.isBefore(Instant.EPOCH)) {
      throw new IllegalArgumentException(
          "createdAt=%s is before 1970, or over a minute after this host's time %s"
              .formatted(createdAt, now));
    }
  }
}
