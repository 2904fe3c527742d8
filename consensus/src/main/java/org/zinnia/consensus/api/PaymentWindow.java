package org.zinnia.consensus.api;

import org.zinnia.protocol.entry.Horizon;

/**
 * Which groups can execute after the committed tip.
 *
 * @param forgottenHeight the lowest horizon that a group may name. Ids and references at or below
 *     it are forgotten.
 * @param isUpgradeFinal whether blocks may have entries, because the first block of version 4 is
 *     final or is the chain's first
 */
public record PaymentWindow(Horizon horizon, long forgottenHeight, boolean isUpgradeFinal) {
  /** That of a chain that started at version 4, until its horizon first moves. */
  public static final PaymentWindow INITIAL = new PaymentWindow(Horizon.ZERO, 0, true);
}
