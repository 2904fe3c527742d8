package org.zinnia.cli.payment;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.protocol.entry.Operation;

/**
 * Records in the ledger that a UETR is used, if its transfers have failed without a reservation. A
 * tombstone is a reservation for a key that has no transfer. The ledger then refuses the UETR to
 * every message, through any gateway of the bank.
 */
final class UetrTombstones {
  private static final String KEY_PREFIX = "tombstone:";

  private final GatewayClient client;
  private final Reservations finalReservations;

  UetrTombstones(Reservations reservations) {
    client = reservations.client();
    finalReservations =
        new Reservations(
            client, reservations.waitOptions().createFinalOptions(), reservations.progress());
  }

  /**
   * Returns those of {@code uetrs} that have a final holder afterwards. None of them may be paid,
   * because a journal would attribute the payment to the tombstone.
   */
  Set<UUID> reserveUetrs(Set<UUID> uetrs) throws InterruptedException {
    Map<UUID, Reservations.Refusal> refusals =
        finalReservations.reserveReferences(
            uetrs.stream()
                .map(
                    uetr ->
                        client.createReservation(deriveKey(uetr), uetr, /* isOnlyAttempt= */ false))
                .toList());
    return uetrs.stream()
        .filter(uetr -> refusals.get(uetr) != Reservations.Refusal.UNKNOWN)
        .collect(Collectors.toSet());
  }

  /**
   * Cancels the key of each tombstone that holds one of {@code uetrs}, also of an interrupted run.
   * The reservation stays, and the library can make another attempt with that reference.
   */
  List<Submission> cancelHolders(Set<UUID> uetrs) {
    return uetrs.stream()
        .filter(this::isHeldByTombstone)
        .map(uetr -> client.cancelKey(deriveKey(uetr), new Operation.Transfer(0, 0, 0, uetr)))
        .toList();
  }

  /** Returns whether the final holder of {@code uetr} is its tombstone, and is not cancelled. */
  private boolean isHeldByTombstone(UUID uetr) {
    // KEY_PREFIX alone has no reservation, so every holder is another key.
    return client.isHeldByOtherKey(KEY_PREFIX, uetr)
        && !client.hasOtherHolder(deriveKey(uetr), uetr);
  }

  private static String deriveKey(UUID uetr) {
    return KEY_PREFIX + uetr;
  }
}
