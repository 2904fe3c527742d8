/**
 * The link protocol: packet protection, congestion control and path selection. No socket or clock.
 */
@NullMarked
package org.zinnia.transport.datagram;

import org.jspecify.annotations.NullMarked;
