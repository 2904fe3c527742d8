/** Dialing, accepting and authenticating the TLS connections between peers. */
@NullMarked
package org.zinnia.transport.tcp;

import org.jspecify.annotations.NullMarked;
