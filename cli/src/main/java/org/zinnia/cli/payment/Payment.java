package org.zinnia.cli.payment;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Currency;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.submit.SubmissionRequest;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

/**
 * One validated transfer of a payment file. Nothing in it depends on the gateway that sends it.
 *
 * @param id names the transfer in messages and results
 * @param currency the currency that the file states; the log's transfer has that of its accounts
 * @param identification null unless the file is an ISO 20022 message
 * @param returnDetails null unless the file is a pacs.004
 * @param encodingDependentId null unless the key depends on the encoding of the file
 */
public record Payment(
    String id,
    String idempotencyKey,
    Operation.Transfer transfer,
    Currency currency,
    @Nullable Identification identification,
    @Nullable ReturnDetails returnDetails,
    @Nullable EncodingDependentId encodingDependentId) {
  /** The nil UUID, which the ledger lets any number of transfers have. */
  public static final UUID NO_REFERENCE = new UUID(0, 0);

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
   * How the log knows a return's original payment: by its UETR, or else by its idempotency key.
   *
   * @param originalKeys without a UETR, the original's key as a pacs.008 and as a pacs.009
   * @param formerKey the key that version 0.2.0 gave the return itself, if returns of other
   *     messages share it
   */
  public record ReturnDetails(
      @Nullable UUID originalUetr, List<String> originalKeys, @Nullable String formerKey) {}

  /** A creation time after the deadline is that of a repeat, which could cancel a paid order. */
  public static void checkDeadline(String id, Operation.Transfer transfer, Instant createdAt) {
    Instant limit = SubmissionRequest.limitToDeadline(transfer, createdAt);
    InvalidDataException.require(
        limit.equals(createdAt),
        "the creation time %s of \"%s\" is after its deadline %s; state the time at which the order was first created",
        createdAt,
        id,
        limit);
  }

  @Nullable String getFormerKey() {
    return returnDetails == null ? null : returnDetails.formerKey;
  }

  /** Returns whether {@code content}, which has used this payment's key, has other values. */
  boolean conflictsWith(EntryContent content) {
    if (content.operation() instanceof Operation.Transfer executed) {
      return !executed.equals(transfer) && !executed.equals(createLegacyTransfer(content));
    }
    return !(content.operation() instanceof Operation.Cancel
        || content.operation() instanceof Operation.Import);
  }

  /** Up to version 0.3.0, a transfer that stated no reference got one of its gateway. */
  private Operation.Transfer createLegacyTransfer(EntryContent content) {
    boolean hasStatedReference =
        identification == null
            ? !transfer.reference().equals(NO_REFERENCE)
            : identification.uetr != null;
    return hasStatedReference || !content.id().isSequence()
        ? transfer
        : new Operation.Transfer(
            transfer.debitAccount(),
            transfer.creditAccount(),
            transfer.amount(),
            GatewayClient.deriveReference(content.gatewayId(), idempotencyKey),
            transfer.notAfterMillis());
  }

  /**
   * Returns the reference of the return of the payment with {@code uetr}. It is not the UETR
   * itself, because an intermediary sends both the payment and its return.
   */
  public static UUID deriveReturnReference(UUID uetr) {
    return deriveReturnReference(uetr.toString());
  }

  /** Every return of one original has this reference, so the ledger pays at most one of them. */
  static UUID deriveReturnReference(String originalName) {
    return UUID.nameUUIDFromBytes(("pacs.004:" + originalName).getBytes(StandardCharsets.UTF_8));
  }

  /** A user who states a reference relies on the ledger to pay it once. */
  public static UUID requireReference(String name, UUID reference) {
    InvalidDataException.require(
        !reference.equals(NO_REFERENCE),
        "%s is the nil UUID, which names no payment; omit it",
        name);
    return reference;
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
