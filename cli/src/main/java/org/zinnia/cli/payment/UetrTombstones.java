package org.zinnia.cli.payment;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.protocol.entry.Operation;

/**
 * Records in the ledger that a UETR is used, if its transfers have failed without a reservation. A
 * tombstone is a reservation for a key that has no transfer. The ledger then refuses the UETR to
 * every message, through any gateway of the bank.
 *
 * <p>The key is cancelled before it reserves. A journal attributes no payment to a failed holder,
 * and lets the library make another attempt with its reference.
 */
final class UetrTombstones {
  private final GatewayClient client;
  private final Reservations finalReservations;

  UetrTombstones(Reservations reservations) {
    client = reservations.client();
    finalReservations =
        new Reservations(
            client, reservations.waitOptions().createFinalOptions(), reservations.progress());
  }

  /** Returns those of {@code uetrs} that have a final holder afterwards. */
  Set<UUID> reserveUetrs(Set<UUID> uetrs) throws InterruptedException {
    cancelKeys(uetrs);
    List<UUID> cancelledUetrs =
        uetrs.stream().filter(uetr -> client.isKeyAborted(deriveKey(uetr))).toList();
    Map<UUID, Reservations.Refusal> refusals =
        finalReservations.reserveReferences(
            cancelledUetrs.stream().map(this::createReservation).toList());
    return cancelledUetrs.stream()
        .filter(uetr -> refusals.get(uetr) != Reservations.Refusal.UNKNOWN)
        .collect(Collectors.toSet());
  }

  private void cancelKeys(Set<UUID> uetrs) throws InterruptedException {
    List<Submission> cancels =
        uetrs.stream()
            .map(UetrTombstones::deriveKey)
            .filter(key -> !client.isKeyAborted(key))
            .map(key -> client.cancelKey(key, createPlaceholder(key)))
            .toList();
    finalReservations.waitOptions().awaitSubmissions(cancels, finalReservations.progress());
  }

  /** Its reference is not the UETR, because the client refuses a cancel with a paid reference. */
  private static Operation createPlaceholder(String key) {
    return new Operation.Transfer(
        0, 0, 0, UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)));
  }

  /** A first attempt replaces no holder, and any later attempt of the gateway replaces it. */
  private Operation.Reservation createReservation(UUID uetr) {
    UUID keyHash =
        client.createReservation(deriveKey(uetr), uetr, /* isOnlyAttempt= */ false).keyHash();
    return new Operation.Reservation(uetr, keyHash, Operation.Reservation.FIRST_ATTEMPT);
  }

  private static String deriveKey(UUID uetr) {
    return ClientJournal.deriveTombstoneKey(uetr);
  }
}
