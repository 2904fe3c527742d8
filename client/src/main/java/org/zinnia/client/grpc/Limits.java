package org.zinnia.client.grpc;

/** The sizes that both ends of the gateway API enforce. */
public final class Limits {
  /** The {@code format_version} of a submit stream and of a feed. */
  public static final int FORMAT_VERSION = 4;

  /** For the entries of one request, and for the ids or references of one lookup. */
  public static final int MAXIMUM_REQUEST_ENTRY_COUNT = 4096;

  /** The entries in a second for which a replica's limits on submissions are sized. */
  public static final int REPLICA_ENTRIES_PER_SECOND = 131_072;

  /** Entries of one gateway that one replica holds without a receipt. */
  public static final int MAXIMUM_GATEWAY_PENDING_COUNT = REPLICA_ENTRIES_PER_SECOND / 2;

  public static final int MAXIMUM_ADMIN_ENTRY_COUNT = 256;
  public static final int MAXIMUM_RESOLVE_COUNT = 1024;
  public static final int MAXIMUM_REQUEST_BYTES = 1 << 20;
  public static final int MAXIMUM_RESPONSE_BYTES = 64 << 20;

  /** As {@link BoundedParser} counts them. Both are above the count of any valid message. */
  public static final int MAXIMUM_REQUEST_ELEMENT_COUNT = 8_192;

  public static final int MAXIMUM_RESPONSE_ELEMENT_COUNT = 1 << 20;

  /** A replica closes a connection that sends HTTP/2 pings more often. */
  public static final int MINIMUM_PING_INTERVAL_SECONDS = 10;

  /** After this wait for a receipt, a replica reports its lag, and a client compares replicas. */
  public static final int SLOW_WAIT_MILLIS = 750;

  private Limits() {}
}
