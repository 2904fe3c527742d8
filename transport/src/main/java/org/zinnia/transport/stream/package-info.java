/**
 * Reliable message streams: segments, flow control, retransmission and parity. No socket or clock.
 *
 * <p>A frame is a type byte and fields, whose sizes are in bytes:
 *
 * <ul>
 *   <li>0, padding: Ends the packet.
 *   <li>1, ping: None. It is acknowledged within 22 ms, as are lanes 1 and 3 and anything after a
 *       gap. Other data waits up to 48 ms for a packet that leaves anyway.
 *   <li>2, acknowledgement: Largest packet number (8, all ones for none), count of datagrams
 *       received (4), microseconds since the largest (4), and a report for each lane. Ends the
 *       packet.
 *   <li>3, segment: lane (1), sequence number (4), symbol
 *   <li>4, parity: lane (1), first sequence number (4), count up to 64 (1), index (1), length (2),
 *       parity bytes
 * </ul>
 *
 * <p>Sequence numbers and the count of datagrams are truncated to 32 bits.
 *
 * <p>A <b>symbol</b> is two bytes and up to 1,436 of data. The two bytes are the flags start
 * ({@code 0x8000}) and end ({@code 0x4000}), and the data's length. Only a symbol with the end flag
 * may have fewer than 1,336. The data from a start to an end is a series of messages, each after
 * its length (4).
 *
 * <p>A <b>report</b> is the first missing sequence number (4), how many segments from there the
 * sender may send (2), and a count (2) of pairs: a run of missing segments (1), then of received
 * ones (1). The count's top bit says that later segments are left out. The window is 4,032 segments
 * in lanes 0 and 2, and 16,320 in the others.
 *
 * <p><b>Parity</b> is the sum, in GF(256) modulo {@code 0x11d}, of each covered symbol padded with
 * zeros and divided by {@code (index | 128) xor (sequence number mod 128)}.
 */
@NullMarked
package org.zinnia.transport.stream;

import org.jspecify.annotations.NullMarked;
