/**
 * Reliable message streams: segments, flow control, retransmission and parity. No socket or clock.
 */
@NullMarked
package org.zinnia.transport.stream;

import org.jspecify.annotations.NullMarked;
