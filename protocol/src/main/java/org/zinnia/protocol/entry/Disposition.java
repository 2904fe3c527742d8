package org.zinnia.protocol.entry;

/** What a recovery did with an entry of a displaced block. Ordinals are part of the format. */
public enum Disposition {
  /** The surviving branch has the same payment with the same outcome. */
  KEPT,
  /** Executed in the new epoch with its original outcome. */
  REPLAYED,
  /**
   * The outcome changed, or another operation consumed the id. The entry's order can still be paid
   * under another id.
   */
  REVERTED
}
