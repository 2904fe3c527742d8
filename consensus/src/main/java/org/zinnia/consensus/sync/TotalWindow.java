package org.zinnia.consensus.sync;

/**
 * How many requests may be outstanding at all peers together. If they share a full link, further
 * requests only delay all answers, until they expire and are answered twice. The size settles where
 * half of the answers are slow, so a faulty third of the peers cannot shrink it.
 */
final class TotalWindow {
  private static final int MINIMUM_SIZE = 8;

  private final int maximumSize;
  private int size;

  TotalWindow(int maximumSize) {
    this.maximumSize = maximumSize;
    size = Math.ceilDiv(maximumSize, 2);
  }

  int getSize() {
    return size;
  }

  /** Call this for each useful answer and each expiry. */
  void recordRequest(boolean isSlow) {
    size = Math.clamp(size + (isSlow ? -1L : 1L), Math.min(MINIMUM_SIZE, maximumSize), maximumSize);
  }
}
