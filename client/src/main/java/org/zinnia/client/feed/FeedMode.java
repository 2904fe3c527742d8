package org.zinnia.client.feed;

/** What a feed delivers. */
public enum FeedMode {
  /** The final applied transfers of the bank. */
  FINAL,
  /** The same when they are saved. */
  SAVED,
  /** Like {@link #FINAL}, with the displaced openings of the bank's accounts as reversals. */
  WITH_OPENINGS,
  /** Like {@link #FINAL}, with the rejected transfers that the bank sent. */
  WITH_REJECTED
}
