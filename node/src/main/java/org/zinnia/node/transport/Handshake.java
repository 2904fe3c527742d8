package org.zinnia.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.RemoteIdentity;
import org.zinnia.io.ThrottledLog;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

/**
 * Exchanges prefaces: a version, the chain id and the lane. The dialer sends first. The acceptor
 * answers only once it has admitted the peer, because in TLS 1.3 a client's handshake completes
 * before the server has checked the client's certificate.
 */
final class Handshake extends ByteToMessageDecoder {
  static final long TIMEOUT_MILLIS = 15_000;

  private static final int FORMAT_VERSION = 1;
  private static final int PREFACE_LENGTH = 1 + Digest.LENGTH + 1;
  private static final ThrottledLog LOG = new ThrottledLog(Handshake.class);

  /** Replaces the handshake in the channel's pipeline. Runs on the channel's loop. */
  @FunctionalInterface
  interface Completion {
    void completeHandshake(Channel channel, RemoteIdentity identity, Lane lane, boolean isDialer);
  }

  private final TransportSetup setup;
  private final @Nullable Lane dialedLane;
  private final Completion completion;
  private @Nullable ScheduledFuture<?> timeout;

  /** {@code dialedLane} is null for an accepted connection. */
  Handshake(TransportSetup setup, @Nullable Lane dialedLane, Completion completion) {
    this.setup = setup;
    this.dialedLane = dialedLane;
    this.completion = completion;
  }

  static void sendPreface(Channel channel, Digest chainId, Lane lane) {
    channel.writeAndFlush(
        Unpooled.wrappedBuffer(
            new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .write(chainId)
                .writeByte(lane.ordinal())
                .toBytes()));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    timeout =
        context
            .executor()
            .schedule(
                () -> failHandshake(context, "no preface within " + TIMEOUT_MILLIS + " ms"),
                TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
    if (dialedLane != null) {
      sendPreface(context.channel(), setup.chainId(), dialedLane);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws SSLPeerUnverifiedException {
    if (input.readableBytes() < PREFACE_LENGTH) {
      return;
    }
    ByteReader reader = new ByteReader(input.readSlice(PREFACE_LENGTH).nioBuffer());
    reader.readVersion("peer preface", FORMAT_VERSION);
    Digest chainId = Digest.read(reader);
    InvalidDataException.require(
        chainId.equals(setup.chainId()),
        "the peer is on chain %s, expected %s",
        chainId,
        setup.chainId());
    Lane lane = reader.readEnum(Lane.values());
    InvalidDataException.require(
        dialedLane == null || dialedLane == lane, "the peer answered for the other lane, %s", lane);
    RemoteIdentity identity =
        TlsIdentity.extractRemoteIdentity(
            context.pipeline().get(SslHandler.class).engine().getSession());
    completion.completeHandshake(context.channel(), identity, lane, dialedLane != null);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (dialedLane != null && !context.executor().isShuttingDown()) {
      LOG.atWarn()
          .addKeyValue("address", context.channel().remoteAddress())
          .log("the peer refused the connection: it has one already, or does not admit this node");
    }
    super.channelInactive(context);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Throwable rootCause = cause;
    while (rootCause.getCause() != null) {
      rootCause = rootCause.getCause();
    }
    failHandshake(context, rootCause.toString());
  }

  private void failHandshake(ChannelHandlerContext context, String reason) {
    setup.counters().failedHandshakes.increment();
    LOG.atWarn()
        .addKeyValue("address", context.channel().remoteAddress())
        .addKeyValue("reason", reason)
        .log("handshake failed");
    context.close();
  }
}
