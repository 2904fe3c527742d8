package org.zinnia.transport.api;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.hash.Digest;

/**
 * The identity, options and threads of a transport.
 *
 * @param memberStatement shown to peers that do not know {@code transportKey}, or null
 * @param congestionControl the name of a Linux TCP algorithm, or empty for the host's default
 * @param timeoutMillis how long a connection may be silent before it is closed
 * @param maximumBufferedBytes the limit on the messages that all connections hold
 */
public record TransportSetup(
    Digest chainId,
    SigningKey transportKey,
    @Nullable MemberDocument memberStatement,
    String congestionControl,
    long timeoutMillis,
    LongSupplier maximumBufferedBytes,
    SocketHook socketHook,
    EventLoop coreLoop,
    EventLoopGroup ioGroup,
    TransportCounters counters) {}
