/** The gRPC messages, their conversion to protocol types, and the Netty transport. */
@NullMarked
package org.zinnia.client.grpc;

import org.jspecify.annotations.NullMarked;
