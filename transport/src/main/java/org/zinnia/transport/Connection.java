package org.zinnia.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.DeadlineTimer;
import org.zinnia.io.MonotonicClock;
import org.zinnia.io.ThrottledLog;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.LinkLoad;
import org.zinnia.transport.api.LinkStatistics;
import org.zinnia.transport.api.TransportSetup;
import org.zinnia.transport.datagram.DataRates;
import org.zinnia.transport.datagram.LinkOutput;
import org.zinnia.transport.datagram.LinkProtocol;
import org.zinnia.transport.datagram.TrialScheduler;
import org.zinnia.transport.datagram.UplinkPacer;
import org.zinnia.transport.tcp.HandshakeListener;
import org.zinnia.transport.tcp.Preface;

/**
 * Runs a {@link LinkProtocol} on an authenticated TLS channel and a UDP socket, and ends with that
 * channel. Confined to the channel's loop unless stated otherwise.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf>
    implements LinkOutput, PeerDatagramSocket.Listener {
  private static final int TICKS_PER_TIMEOUT = 8;
  private static final ThrottledLog LOG = new ThrottledLog(Connection.class);

  final PublicKey peer;
  final int bank;
  final boolean isDialer;
  final Channel channel;
  final InetSocketAddress remoteDatagramAddress;
  final SendBacklog backlog = new SendBacklog();

  private final TransportSetup setup;
  private final Preface localPreface;
  private final FrameReceiver<?> receiver;
  private final BiConsumer<Connection, Boolean> onPathChanged;
  private final Predicate<Connection> ownsDatagramAddress;
  private final LinkProtocol link;
  private final PacketStream stream;
  private final PeerDatagramSocket datagramSocket;
  private final DeadlineTimer sendTimer;
  private final List<Inbox> inboxes;
  private volatile LinkStatistics statistics = LinkStatistics.INITIAL;
  private volatile LinkLoad load = LinkLoad.NORMAL;
  private volatile long bufferedBytes;
  private volatile boolean hasQueueLoss;
  private volatile DataRates dataRates = DataRates.UNLIMITED;

  /** Null until the core thread has admitted the peer. */
  private @Nullable ScheduledFuture<?> ticker;

  private int silentTickCount;

  Connection(
      TransportSetup setup,
      HandshakeListener.Result handshake,
      int bank,
      int remotePort,
      FrameReceiver<?> receiver,
      TrialScheduler trialScheduler,
      UplinkPacer pacer,
      BiConsumer<Connection, Boolean> onPathChanged,
      Predicate<Connection> ownsDatagramAddress) {
    this.ownsDatagramAddress = ownsDatagramAddress;
    this.onPathChanged = onPathChanged;
    this.setup = setup;
    this.bank = bank;
    this.receiver = receiver;
    peer = handshake.identity().key();
    isDialer = handshake.isDialer();
    channel = handshake.channel();
    localPreface = handshake.localPreface();
    link =
        new LinkProtocol(
            localPreface.getSecret(),
            handshake.remotePreface().getSecret(),
            this,
            trialScheduler,
            pacer,
            PeerDatagramSocket.selectPacketLength(channel),
            MonotonicClock.getMicros());
    stream = new PacketStream(channel, this::onWritable);
    remoteDatagramAddress = replacePort((InetSocketAddress) channel.remoteAddress(), remotePort);
    datagramSocket =
        new PeerDatagramSocket(
            channel.eventLoop(),
            replacePort((InetSocketAddress) channel.localAddress(), localPreface.getDatagramPort()),
            remoteDatagramAddress,
            datagramChannel -> setup.socketHook().initializeChannel(peer, datagramChannel),
            this);
    sendTimer = new DeadlineTimer(channel.eventLoop(), this::sendPackets);
    inboxes = Stream.of(Lane.values()).map(lane -> new Inbox(this, lane)).toList();
  }

  /** Nothing is sent or decoded before this call. Any thread. */
  void startLink() {
    channel.eventLoop().execute(this::startOnLoop);
  }

  /** Any thread. */
  LinkStatistics getStatistics() {
    return statistics;
  }

  /** Any thread. */
  LinkLoad getLoad() {
    return load;
  }

  /** Any thread. */
  long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Any thread. */
  boolean hasQueueLoss() {
    return hasQueueLoss;
  }

  /** Any thread. */
  DataRates getDataRates() {
    return dataRates;
  }

  /** Any thread. */
  void setDataRates(DataRates rates) {
    dataRates = rates;
  }

  void addMessage(Lane lane, byte[] message) {
    backlog.recordAddedBytes(lane, message.length);
    if (link.addMessage(lane, message)) {
      setup.counters().sentFrames.increment();
      setup.counters().sentBytes.add(message.length);
    } else {
      setup.counters().droppedFrames.increment();
    }
  }

  boolean hasMessage(Lane lane) {
    return isRunning() && link.hasMessage(lane);
  }

  /** Returns null if the message is malformed. */
  @Nullable ByteBuffer takeMessage(Lane lane) {
    ByteBuffer message = link.takeMessage(lane);
    if (link.hasWindowUpdate(lane)) {
      onWritable();
    }
    return message;
  }

  void sendPackets() {
    if (!isRunning()) {
      return;
    }
    long nowMicros = MonotonicClock.getMicros();
    link.setDataRates(dataRates);
    long deadlineMicros = link.sendPackets(nowMicros);
    bufferedBytes = link.computeBufferedBytes();
    backlog.publishProgress(link);
    LinkLoad newLoad = link.getLoad(nowMicros);
    if (newLoad != load) {
      load = newLoad;
    }
    if (link.hasQueueLoss(nowMicros) != hasQueueLoss) {
      hasQueueLoss = link.hasQueueLoss(nowMicros);
    }
    if (datagramSocket.flushDatagrams()) {
      setup.counters().socketWrites.increment();
    }
    if (stream.flushPackets()) {
      setup.counters().socketWrites.increment();
    }
    sendTimer.requestRun(Math.ceilDiv(deadlineMicros, 1000));
    if (link.usesDatagrams() != statistics.usesDatagrams()) {
      statistics = link.createStatistics();
      onPathChanged.accept(this, statistics.usesDatagrams());
      if (!statistics.usesDatagrams()) {
        LOG.atWarn().addKeyValue("bank", bank).log("UDP has stopped working; the link uses TCP");
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) {
    silentTickCount = 0;
    link.receiveStreamPacket(packet.nioBuffer(), MonotonicClock.getMicros());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    onReadComplete();
  }

  @Override
  public void onDatagram(byte[] datagram, int length) {
    // A time from before the arrival would lower the minimum round trip, and so show a queue.
    if (link.receiveDatagram(datagram, length, MonotonicClock.getMicros())) {
      silentTickCount = 0;
    }
  }

  @Override
  public void onReadComplete() {
    link.setReadingPaused(receiver.isReadingPaused(this));
    inboxes.forEach(receiver::updateInbox);
    sendPackets();
  }

  @Override
  public void onWritable() {
    sendTimer.requestRun(MonotonicClock.getMillis());
  }

  @Override
  public boolean isDatagramWritable() {
    return datagramSocket.isWritable();
  }

  @Override
  public void sendDatagram(byte[] datagram, int length, boolean canJoin) {
    datagramSocket.writeDatagram(datagram, length, canJoin);
  }

  @Override
  public boolean isStreamWritable() {
    return stream.isWritable();
  }

  @Override
  public void sendStreamPacket(byte[] packet, int length) {
    stream.writePacket(packet, length);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (ticker != null) {
      ticker.cancel(false);
    }
    datagramSocket.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      channel.close();
    } else {
      setup.counters().malformedFrames.increment();
      closeWithWarning(cause.toString());
    }
  }

  private static InetSocketAddress replacePort(InetSocketAddress address, int port) {
    return new InetSocketAddress(address.getAddress(), port);
  }

  private boolean isRunning() {
    return ticker != null && channel.isActive();
  }

  private void startOnLoop() {
    if (!channel.isActive()) {
      return;
    }
    if (!isDialer) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(localPreface.encode()));
    }
    long intervalMillis = setup.timeoutMillis() / TICKS_PER_TIMEOUT;
    ticker =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::handleTick, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    updateDatagramSocket();
    onReadComplete();
  }

  /** The timeout counts ticks, not time, so a pause of this process closes no connection. */
  private void handleTick() {
    if (++silentTickCount > TICKS_PER_TIMEOUT) {
      closeWithWarning("no data for " + setup.timeoutMillis() + " ms");
      return;
    }
    if (!isRunning()) {
      return;
    }
    // An empty packet also keeps the connection in the tables of firewalls while UDP is in use.
    if (stream.isWritable()) {
      stream.writePacket(new byte[0], 0);
    }
    updateDatagramSocket();
    // Throttling ends by itself, and a quarantine when the seat gets a new replica key.
    onReadComplete();
    statistics = link.createStatistics();
  }

  private void updateDatagramSocket() {
    if (ownsDatagramAddress.test(this)) {
      datagramSocket.ensureOpen();
    } else {
      datagramSocket.close();
    }
  }

  private void closeWithWarning(String reason) {
    LOG.atWarn().addKeyValue("peer", peer).addKeyValue("reason", reason).log("closing connection");
    channel.close();
  }
}
