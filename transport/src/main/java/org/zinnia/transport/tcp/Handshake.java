package org.zinnia.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.RemoteIdentity;
import org.zinnia.io.ThrottledLog;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.release.UpgradeApproval;
import org.zinnia.transport.api.TransportSetup;
import org.zinnia.transport.api.TransportStatus;

/**
 * Exchanges prefaces: a version, the chain id, a UDP port and a secret. The dialer sends first. The
 * acceptor answers only once it has admitted the peer, because in TLS 1.3 a client's handshake
 * completes before the server has checked the client's certificate.
 */
final class Handshake extends ByteToMessageDecoder {
  static final long TIMEOUT_MILLIS = 15_000;

  private static final int REFUSAL_HEADER_LENGTH = 3;
  private static final ThrottledLog LOG = new ThrottledLog(Handshake.class);

  private final TransportSetup setup;
  private final boolean isDialer;
  private final Preface localPreface;
  private final HandshakeListener listener;
  private final Runnable onEnded;
  private @Nullable ScheduledFuture<?> timeout;

  /** {@code onEnded} runs when the handshake has completed or its channel has closed. */
  Handshake(
      TransportSetup setup,
      boolean isDialer,
      int datagramPort,
      HandshakeListener listener,
      Runnable onEnded) {
    this.onEnded = onEnded;
    this.setup = setup;
    this.isDialer = isDialer;
    this.listener = listener;
    localPreface = Preface.generate(setup.chainId(), datagramPort);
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
    if (isDialer) {
      context.writeAndFlush(Unpooled.wrappedBuffer(localPreface.encode()));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws SSLPeerUnverifiedException {
    RemoteIdentity identity =
        TlsIdentity.extractRemoteIdentity(
            context.pipeline().get(SslHandler.class).engine().getSession());
    int version = input.getUnsignedByte(input.readerIndex());
    if (version != TransportStatus.PROTOCOL_VERSION) {
      refuseVersion(context, input, identity, version);
      return;
    }
    if (input.readableBytes() < Preface.LENGTH) {
      return;
    }
    Preface remotePreface =
        ByteReader.decode(input.readSlice(Preface.LENGTH).nioBuffer(), Preface::read);
    InvalidDataException.require(
        remotePreface.chainId.equals(setup.chainId()),
        "the peer is on chain %s, expected %s",
        remotePreface.chainId,
        setup.chainId());
    listener.completeHandshake(
        new HandshakeListener.Result(
            context.channel(), identity, isDialer, localPreface, remotePreface));
    context.pipeline().remove(this);
  }

  /**
   * An acceptor answers a lower version with its own version (1 byte), and the length (2 bytes) and
   * encoding of its {@link UpgradeApproval}. Every version keeps this format.
   */
  private void refuseVersion(
      ChannelHandlerContext context, ByteBuf input, RemoteIdentity identity, int version) {
    boolean hasApproval = isDialer && version > TransportStatus.PROTOCOL_VERSION;
    if (hasApproval
        && (input.readableBytes() < REFUSAL_HEADER_LENGTH
            || input.readableBytes()
                < REFUSAL_HEADER_LENGTH + input.getUnsignedShort(input.readerIndex() + 1))) {
      return;
    }
    ByteBuf received = input.readSlice(input.readableBytes());
    listener.recordIncompatibleVersion(identity, version);
    UpgradeApproval ownApproval = listener.getUpgradeApproval();
    if (hasApproval) {
      ByteBuffer encoded = received.nioBuffer(REFUSAL_HEADER_LENGTH, received.getUnsignedShort(1));
      listener.onUpgradeApproval(identity, ByteReader.decode(encoded, UpgradeApproval::read));
    } else if (!isDialer && version < TransportStatus.PROTOCOL_VERSION && ownApproval != null) {
      byte[] encoded = ownApproval.encode();
      context.writeAndFlush(
          Unpooled.buffer()
              .writeByte(TransportStatus.PROTOCOL_VERSION)
              .writeShort(encoded.length)
              .writeBytes(encoded));
    }
    throw new InvalidDataException(
        "the peer has protocol version %d and this node has %d; all replicas must run one version"
            .formatted(version, TransportStatus.PROTOCOL_VERSION));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (isDialer && !context.executor().isShuttingDown()) {
      LOG.atWarn()
          .addKeyValue("address", context.channel().remoteAddress())
          .log("the peer refused the connection: it has one already, or does not admit this node");
    }
    super.channelInactive(context);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    onEnded.run();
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
