package org.zinnia.client;

/**
 * The log has entries of the gateway that its journal lacks, and they do not show which orders they
 * were for. Nothing was sent. Once no order from before can be repeated, open the client with
 * {@link GatewayClient.Builder#setFirstSequence} of {@link #getNextSequence}, or pass that to
 * {@link OrderTable#skipSequences}.
 */
public final class JournalBehindException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String reason;
  private final long nextSequence;

  JournalBehindException(String cause, long nextSequence) {
    super("the journal is behind the log and cannot be completed: " + cause);
    reason = cause;
    this.nextSequence = nextSequence;
  }

  JournalBehindException withNextSequence(long sequence, String messageSuffix) {
    return new JournalBehindException(reason + messageSuffix, sequence);
  }

  /**
   * Returns the number after the highest that the log has for the gateway, or a relay has sent. An
   * {@link OrderRelay} that could not fence the lost orders, such as those of another gateway,
   * gives 0, which skips nothing.
   */
  public long getNextSequence() {
    return nextSequence;
  }
}
