/**
 * The peer transport: runs the link protocol on sockets, and delivers messages to the core thread.
 *
 * <p>The wire format has version 4. Integers are unsigned and big-endian. After the TLS handshake,
 * the dialer sends a preface. The acceptor answers with its own once it admits the peer. Sizes are
 * in bytes.
 *
 * <ul>
 *   <li>Preface: version (1), chain id (32), the sender's UDP port (4), a random secret (32). A
 *       seat's published port takes precedence.
 *   <li>Refusal: An acceptor's answer to a lower version: its version (1), and the length (2) and
 *       encoding of its {@code UpgradeApproval}.
 *   <li>Packet on TLS: length (2), frames. An empty packet is a keep-alive.
 *   <li>Datagram: packet number (8), frames encrypted with AES-128-GCM, tag (16)
 * </ul>
 *
 * <p>Package {@code datagram} describes the keys, and package {@code stream} the frames.
 */
@NullMarked
package org.zinnia.transport;

import org.jspecify.annotations.NullMarked;
