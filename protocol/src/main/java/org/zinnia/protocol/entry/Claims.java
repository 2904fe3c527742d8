package org.zinnia.protocol.entry;

/**
 * The sequence numbers of {@link Operation.Claim}, and the epoch field of an entry under a claim.
 */
public final class Claims {
  /** A gateway's claims have consecutive sequence numbers from this one. */
  public static final long FIRST_SEQUENCE = 1L << 62;

  /** The token of a gateway that has no applied claim. */
  public static final int NO_TOKEN = 0;

  private Claims() {}

  /** An admin identity has no claims, and can use these numbers for any operation. */
  public static boolean isClaimSequence(int gatewayId, long sequence) {
    return sequence >= FIRST_SEQUENCE && Ids.getGatewayIndex(gatewayId) != 0;
  }

  /** Returns {@link Entry#epoch} for a sender with {@code token}. With a token, it is negative. */
  public static int computeEpochField(int epoch, int token) {
    return token == NO_TOKEN ? epoch : ~(epoch ^ token);
  }
}
