package org.zinnia.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.UnixChannelOption;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.ThrottledLog;
import org.zinnia.transport.datagram.LinkProtocol;
import org.zinnia.transport.stream.Frames;

/**
 * The UDP socket to one peer. All of a node's sockets share its peer port, and each is connected,
 * so the kernel gives each peer its own receive buffer. While the socket is not open, datagrams are
 * discarded. Confined to its loop.
 */
final class PeerDatagramSocket {
  /** The limit of a stock Linux kernel. Requesting no more makes every host behave alike. */
  private static final int SOCKET_BUFFER_BYTES = 212_992;

  /** Longer than any valid datagram, so that a truncated one is never valid. */
  private static final int BUFFER_LENGTH = LinkProtocol.MAXIMUM_DATAGRAM_LENGTH + 36;

  /** TCPI_OPT_TIMESTAMPS of Linux. */
  private static final int TCP_TIMESTAMPS_FLAG = 1;

  private static final int TCP_TIMESTAMPS_LENGTH = 12;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(64 << 10, 192 << 10);

  /** EIO, EINVAL and EMSGSIZE, with which Linux refuses a group of datagrams. */
  private static final Set<Integer> SEGMENTATION_ERRORS = Set.of(5, 22, 90);

  private static final ThrottledLog LOG = new ThrottledLog(PeerDatagramSocket.class);

  interface Listener {
    /** The array is valid only during the call. */
    void onDatagram(byte[] datagram, int length);

    void onReadComplete();

    void onWritable();
  }

  private final InetSocketAddress localAddress;
  private final InetSocketAddress remoteAddress;
  private final Listener listener;
  private final Bootstrap bootstrap;
  private final byte[] receivedDatagram = new byte[BUFFER_LENGTH];
  private @Nullable Channel channel;
  private @Nullable DatagramWriter writer;

  PeerDatagramSocket(
      EventLoop loop,
      InetSocketAddress localAddress,
      InetSocketAddress remoteAddress,
      Consumer<Channel> initializer,
      Listener listener) {
    this.localAddress = localAddress;
    this.remoteAddress = remoteAddress;
    this.listener = listener;
    SocketProtocolFamily family =
        localAddress.getAddress() instanceof Inet4Address
            ? SocketProtocolFamily.INET
            : SocketProtocolFamily.INET6;
    bootstrap =
        new Bootstrap()
            .group(loop)
            .channelFactory(() -> new EpollDatagramChannel(family))
            .option(UnixChannelOption.SO_REUSEPORT, true)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
            // A receive buffer of several slots makes Netty call recvmmsg.
            .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, DatagramSlots.SLOT_LENGTH)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new DatagramSlots())
            .option(EpollChannelOption.UDP_GRO, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel newChannel) {
                    initializer.accept(newChannel);
                    newChannel.pipeline().addLast(new Handler());
                  }
                });
  }

  /**
   * Returns the longest packet that fits the path of the peer's TCP connection. Tunnels lower TCP's
   * segment size, and a datagram has as many bytes of headers as a segment with timestamps.
   */
  static int selectPacketLength(Channel streamChannel) {
    if (!(streamChannel instanceof EpollSocketChannel epollChannel)) {
      return Frames.BASE_PACKET_LENGTH;
    }
    EpollTcpInfo info = epollChannel.tcpInfo();
    boolean hasTimestamps = (info.options() & TCP_TIMESTAMPS_FLAG) != 0;
    return Math.clamp(
        info.sndMss() - (hasTimestamps ? 0 : TCP_TIMESTAMPS_LENGTH),
        Frames.BASE_PACKET_LENGTH,
        Frames.MAXIMUM_PACKET_LENGTH);
  }

  /** Opens the socket unless it is open. Does nothing on a system other than Linux. */
  void ensureOpen() {
    if (!Epoll.isAvailable() || (channel != null && channel.isOpen())) {
      return;
    }
    writer = null;
    ChannelFuture result = bootstrap.connect(remoteAddress, localAddress);
    channel = result.isDone() && !result.isSuccess() ? null : result.channel();
    result.addListener(
        _ -> {
          if (result.isSuccess()) {
            writer = new DatagramWriter(result.channel(), result.channel());
          } else {
            LOG.atWarn()
                .addKeyValue("local_address", localAddress)
                .addKeyValue("remote_address", remoteAddress)
                .addKeyValue("reason", result.cause().getMessage())
                .log("cannot open a UDP socket; the link stays on TCP");
          }
        });
  }

  boolean isWritable() {
    return channel != null && channel.isWritable();
  }

  void writeDatagram(byte[] datagram, int length, boolean canJoin) {
    if (writer != null) {
      writer.writeDatagram(datagram, length, canJoin);
    }
  }

  /** Returns whether there was anything to send. */
  boolean flushDatagrams() {
    return writer != null && writer.flushDatagrams();
  }

  void close() {
    writer = null;
    if (channel != null) {
      channel.close();
    }
  }

  /** An ICMP error, which anybody can spoof, also fails a write, but with another number. */
  static boolean isSegmentationRefused(Throwable cause) {
    return cause instanceof Errors.NativeIoException exception
        && SEGMENTATION_ERRORS.contains(-exception.expectedErr());
  }

  private final class Handler extends SimpleChannelInboundHandler<DatagramPacket> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      ByteBuf content = packet.content();
      int length = Math.min(content.readableBytes(), BUFFER_LENGTH);
      content.readBytes(receivedDatagram, 0, length);
      listener.onDatagram(receivedDatagram, length);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      listener.onReadComplete();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        listener.onWritable();
      }
    }

    /** An I/O error is a lost packet, which the link protocol handles. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        LOG.atWarn().setCause(cause).log("cannot process a datagram");
      } else if (writer != null && isSegmentationRefused(cause)) {
        writer.disableSegmentation();
      }
    }
  }
}
