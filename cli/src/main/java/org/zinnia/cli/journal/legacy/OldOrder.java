package org.zinnia.cli.journal.legacy;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * What one journal or order table says about one attempt of an order. Only the log decides whether
 * it has executed.
 *
 * @param id the hash of the idempotency key; null for an order without a key
 * @param key null if there is none, or if the journal has kept only its hash
 * @param sequence negative if no number was assigned, or if its gateway is no longer known
 * @param operation the order's own, or the reservation of its UETR, which precedes the transfer
 */
public record OldOrder(
    @Nullable EntryId id,
    @Nullable String key,
    int gatewayId,
    long sequence,
    Operation operation,
    State state,
    boolean isCancelRequested) {

  public enum State {
    /** The application has no final result. */
    OPEN,
    /** The application has a final result. In format 1, that can be a sequence conflict. */
    FINISHED,
    /** A row of a converted order table has its result, from an old entry or from a later one. */
    FINISHED_SINCE_UPGRADE,
    /** An abort says that the entry with this number is the key's failure, with any values. */
    ABORTED,
    /** Another order has used the number. */
    SUPERSEDED
  }

  public EntryKey getEntryKey() {
    return EntryKey.of(gatewayId, EntryId.ofSequence(sequence));
  }

  /** Returns the nil UUID if the order has no reference. */
  public UUID getReference() {
    return switch (operation) {
      case Operation.Transfer transfer -> transfer.reference();
      case Operation.Reservation reservation -> reservation.reference();
      default -> new UUID(0, 0);
    };
  }

  /** Returns whether the log's entry with this order's number is its own operation or cancel. */
  public boolean isOwnEntry(Operation executed, Outcome outcome) {
    if (state == State.SUPERSEDED) {
      return false;
    }
    if (state == State.ABORTED) {
      return outcome != Outcome.APPLIED;
    }
    if (executed instanceof Operation.Cancel(UUID keyHash)) {
      // A cancel without a hash is for whichever order has the number.
      return keyHash == null || id == null || keyHash.equals(new UUID(id.high(), id.low()));
    }
    return executed.equals(operation);
  }
}
