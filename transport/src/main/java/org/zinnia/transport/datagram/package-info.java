/**
 * The link protocol: packet protection, congestion control and path selection. No socket or clock.
 *
 * <p>The frames of a packet take at most 1,448 bytes. The nonce is four zero bytes and the packet
 * number. The key is 16 bytes of HKDF-Expand with SHA-256, from the sender's secret, with the info
 * {@code zinnia datagram key} and the packet number divided by 2^22 (8). The first packet number is
 * 2^22 times the first 40 bits of HKDF-Expand with the info {@code zinnia first packet}. A receiver
 * accepts a number at most 2^32 above the largest, and each of about the last 8,192 packet numbers
 * once.
 */
@NullMarked
package org.zinnia.transport.datagram;

import org.jspecify.annotations.NullMarked;
