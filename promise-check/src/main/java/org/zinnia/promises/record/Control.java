package org.zinnia.promises.record;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** An admin entry that restricts a gateway or a bank. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Control {
  /** The length of the period of every limit. */
  int PERIOD_SECONDS = 2;

  /** The gateway may debit the accounts from index 0 to {@code lastIndex}. */
  record Limit(int gatewayIndex, int version, int lastIndex, long transferLimit, long periodLimit)
      implements Control {}

  record Revocation(int gatewayIndex) implements Control {}

  /** One bank's approval that {@code bank} is suspended or resumed. */
  record Suspension(int bank, boolean isSuspended, long versionMillis) implements Control {}
}
