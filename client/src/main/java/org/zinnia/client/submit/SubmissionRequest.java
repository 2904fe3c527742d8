package org.zinnia.client.submit;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;

/**
 * One call of {@code submit} or {@code cancel}.
 *
 * @param id null for an admin entry that takes the next unused sequence number
 * @param operation a cancel if the caller names no operation
 * @param createdAt null for an admin entry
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

  /** Returns {@code createdAt}, or the deadline of {@code operation} if that is earlier. */
  public static Instant limitToDeadline(Operation operation, Instant createdAt) {
    return operation instanceof Operation.Transfer transfer
            && transfer.notAfterMillis() != null
            && transfer.notAfterMillis() < createdAt.toEpochMilli()
        ? Instant.ofEpochMilli(transfer.notAfterMillis())
        : createdAt;
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code createdAt} is in the future, before 1970 or
   * after the deadline. The last is the time of a repeat, which could cancel a forgotten payment.
   */
  public static void checkCreationTime(Operation operation, Instant createdAt, Instant now) {
    Objects.requireNonNull(createdAt, "createdAt is null; pass the order's stored creation time");
    if (isInFuture(createdAt, now) || createdAt.isBefore(Instant.EPOCH)) {
      throw new IllegalArgumentException(
          "createdAt=%s is before 1970, or over a minute after this host's time %s"
              .formatted(createdAt, now));
    }
    Instant limit = limitToDeadline(operation, createdAt);
    if (!limit.equals(createdAt)) {
      throw new IllegalArgumentException(
          "createdAt=%s is after the deadline %s; pass the time at which the order was first created"
              .formatted(createdAt, limit));
    }
  }
}
