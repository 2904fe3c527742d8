/** The gRPC API for gateways: admission and batching, receipts, reads and event feeds. */
@NullMarked
package org.zinnia.node.gateway;

import org.jspecify.annotations.NullMarked;
