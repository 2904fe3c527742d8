package org.zinnia.client.journal;

import java.time.Duration;

/**
 * How long the idempotency key of a final submission is remembered: for {@code duration}, and
 * beyond that while it is among the newest {@code entryCount} submissions.
 */
public record Retention(Duration duration, int entryCount) {
  public static final Retention DEFAULT = new Retention(Duration.ofHours(24), 1_000_000);
}
