package org.zinnia.transport.stream;

/** The type codes of the frames in a packet. The package comment has their formats. */
public final class Frames {
  /** With the packet number, the tag and IPv6, a datagram of this size fits an MTU of 1,420. */
  public static final int BASE_PACKET_LENGTH = 1348;

  /** With IPv4, a datagram of this size fills an MTU of 1,500. */
  public static final int MAXIMUM_PACKET_LENGTH = 1448;

  public static final byte PADDING = 0;
  public static final byte PING = 1;
  public static final byte ACKNOWLEDGEMENT = 2;
  public static final byte SEGMENT = 3;
  public static final byte PARITY = 4;

  /** The bytes of a lane's acknowledgement without runs. */
  public static final int LANE_ACKNOWLEDGEMENT_LENGTH = 8;

  static final int SEGMENT_HEADER_LENGTH = 6;
  static final int PARITY_HEADER_LENGTH = 10;
  static final int MAXIMUM_RUN_LENGTH = 255;

  /** Set in the count of run pairs if they do not reach the highest received segment. */
  static final int TRUNCATED = 0x8000;

  private Frames() {}
}
