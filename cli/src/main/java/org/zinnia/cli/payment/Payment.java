package org.zinnia.cli.payment;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Currency;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.client.GatewayClient;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Operation;

/**
 * One validated transfer of a payment file.
 *
 * @param id names the transfer in messages and results
 * @param formerKey the key that 0.2.0 gave the transaction, if that differs
 * @param currency the currency that the file states; the log's transfer has that of its accounts
 * @param identification null unless the file is an ISO 20022 message
 */
public record Payment(
    String id,
    String idempotencyKey,
    @Nullable String formerKey,
    Operation.Transfer transfer,
    Currency currency,
    @Nullable Identification identification) {
  static final String ALIAS_PREFIX = "alias:";

  /**
   * The children of the ISO 20022 element PmtId. A return has those of the returned payment, with
   * RtrId for TxId.
   */
  public record Identification(
      @Nullable String instructionId,
      String endToEndId,
      @Nullable String transactionId,
      @Nullable String uetr) {}

  /**
   * Keeps the former key if the journal has it, its reservation or its abort, so that the payment
   * is recognized as repeated, unless another journal has reserved and decided the new key, or
   * another transaction continues the former key.
   */
  Payment selectKey(GatewayClient client) {
    if (formerKey == null) {
      return this;
    }
    boolean isNewKeyRefused = client.isHeldByOtherKey(idempotencyKey, transfer.reference());
    boolean isFormerKeyRefused = client.isHeldByOtherKey(formerKey, transfer.reference());
    boolean isNewKeyHolder = isFormerKeyRefused && !isNewKeyRefused;
    Payment formerPayment = new Payment(id, formerKey, null, transfer, currency, identification);
    if (!isNewKeyHolder && isFormerKeyAborted(client)) {
      return formerPayment;
    }
    if ((isNewKeyHolder && client.findSubmission(idempotencyKey, transfer) != null)
        || client.isHeldByOtherKey(ALIAS_PREFIX + idempotencyKey, deriveAliasReference())) {
      return this;
    }
    return client.findSubmission(formerKey) != null || (isNewKeyRefused && !isFormerKeyRefused)
        ? formerPayment
        : this;
  }

  /**
   * Returns the reservation that makes {@link #formerKey}, which transactions with different MsgId
   * share, an alias of {@link #idempotencyKey} alone. No transfer has its key or its reference.
   */
  Operation.Reservation createAliasReservation(GatewayClient client) {
    return client.createReservation(
        ALIAS_PREFIX + idempotencyKey, deriveAliasReference(), /* isOnlyAttempt= */ false);
  }

  private UUID deriveAliasReference() {
    return UUID.nameUUIDFromBytes((ALIAS_PREFIX + formerKey).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns whether the journal has a submission, an abort or a reservation of either key. */
  boolean hasKnownKey(GatewayClient client) {
    List<String> keys =
        formerKey == null ? List.of(idempotencyKey) : List.of(idempotencyKey, formerKey);
    return keys.stream()
            .anyMatch(key -> client.isKeyAborted(key) || client.findSubmission(key) != null)
        || !client.findReservedReferences(keys).isEmpty();
  }

  boolean isFormerKeyAborted(GatewayClient client) {
    return formerKey != null && client.isKeyAborted(formerKey);
  }

  boolean hasUetr() {
    return identification != null && identification.uetr() != null;
  }

  /** Returns the reference of a transfer that states none. It must not vary between retries. */
  public static UUID deriveReference(int gatewayId, String idempotencyKey) {
    return GatewayClient.deriveReference(gatewayId, idempotencyKey);
  }

  /**
   * Returns the reference of the return of the payment with {@code uetr}. It is not the UETR
   * itself, because an intermediary sends both the payment and its return.
   */
  public static UUID deriveReturnReference(UUID uetr) {
    return UUID.nameUUIDFromBytes(("pacs.004:" + uetr).getBytes(StandardCharsets.UTF_8));
  }

  /** Refuses a time without an offset, and a date alone, which could mean its start or its end. */
  public static Operation.Transfer addDeadline(
      Operation.Transfer transfer, String name, String text) {
    Instant deadline = Inputs.parseTime(name, text);
    try {
      return transfer.withDeadline(deadline);
    } catch (IllegalArgumentException exception) {
      throw new InvalidDataException("%s \"%s\": %s".formatted(name, text, exception.getMessage()));
    }
  }
}
