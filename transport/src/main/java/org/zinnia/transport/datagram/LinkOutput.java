package org.zinnia.transport.datagram;

/** The two paths to a peer. An array is valid only during the call that receives it. */
public interface LinkOutput {
  /** Returns whether the UDP socket takes more datagrams without queueing them. */
  boolean isDatagramWritable();

  /** {@code canJoin} permits one system call to send many datagrams as one buffer. */
  void sendDatagram(byte[] datagram, int length, boolean canJoin);

  /** Returns whether the TLS connection takes more packets without queueing them. */
  boolean isStreamWritable();

  /** Sends a packet reliably and in order, for {@link LinkProtocol#receiveStreamPacket}. */
  void sendStreamPacket(byte[] packet, int length);
}
