package org.zinnia.ledger.api;

import java.util.Comparator;
import java.util.UUID;
import org.zinnia.protocol.entry.EntryId;

/** A key of the {@link PaymentIndex}: a used payment id or a paid reference of the sending bank. */
public record PaymentKey(Kind kind, int bank, long high, long low)
    implements Comparable<PaymentKey> {
  private static final Comparator<PaymentKey> ORDER =
      Comparator.comparingLong(PaymentKey::high)
          .thenComparingLong(PaymentKey::low)
          .thenComparingInt(PaymentKey::bank)
          .thenComparing(PaymentKey::kind);

  public enum Kind {
    /** Of each entry with a payment id that a block did not skip. */
    ID,
    /** Of each applied transfer, in a block of any version, unless it is the nil UUID. */
    REFERENCE
  }

  public static PaymentKey ofId(int bank, EntryId id) {
    return new PaymentKey(Kind.ID, bank, id.high(), id.low());
  }

  public static PaymentKey ofReference(int bank, UUID reference) {
    return new PaymentKey(
        Kind.REFERENCE,
        bank,
        reference.getMostSignificantBits(),
        reference.getLeastSignificantBits());
  }

  /** A hash table uses this order if a sender chooses keys with equal hash codes. */
  @Override
  public int compareTo(PaymentKey other) {
    return ORDER.compare(this, other);
  }
}
