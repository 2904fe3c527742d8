package org.zinnia.protocol.entry;

/** What a recovery did with an entry of a displaced block. Ordinals are part of the format. */
public enum Disposition {
  /** The surviving branch has the same content with the same outcome. */
  KEPT,
  /** Executed in the new epoch with its original outcome. */
  REPLAYED,
  /**
   * The outcome changed, or different content consumed the sequence number. The entry's order can
   * still be paid under another number.
   */
  REVERTED
}
