/** Connections between replicas: mutual TLS, two lanes for each peer, and bounded, fair queues. */
@NullMarked
package org.zinnia.node.transport;

import org.jspecify.annotations.NullMarked;
