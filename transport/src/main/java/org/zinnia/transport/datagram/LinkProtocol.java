package org.zinnia.transport.datagram;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.LinkLoad;
import org.zinnia.transport.api.LinkStatistics;
import org.zinnia.transport.stream.Frames;
import org.zinnia.transport.stream.ReceiveStream;
import org.zinnia.transport.stream.SendStream;

/**
 * One end of a connection, as a deterministic state machine. The same numbered segments travel over
 * UDP while that works, and otherwise over the TLS connection, so a change of path neither loses
 * nor duplicates a message. The owner calls {@link #sendPackets} after any other call, and at the
 * time that it returned. Confined to one thread.
 */
public final class LinkProtocol {
  public static final int MAXIMUM_DATAGRAM_LENGTH =
      PacketCipher.HEADER_LENGTH + Frames.MAXIMUM_PACKET_LENGTH + PacketCipher.TAG_LENGTH;

  /** The probes of a path that is blocked take years to use this many packet numbers. */
  private static final long MAXIMUM_NUMBER_GAP = 1L << 32;

  /** Deadlines other than those of pacing are rounded up to this, so that links share wake-ups. */
  private static final long TIMER_STEP_MICROS = 4_000;

  private static final List<Lane> LANES = List.of(Lane.values());
  private static final List<Lane> LANES_WITH_BULK_FIRST =
      List.of(Lane.CONTROL, Lane.BULK, Lane.REQUIRED, Lane.BATCH);

  /** Over TCP, bulk data has the first claim to one frame in this many. */
  private static final int STREAM_BULK_PERIOD = 10;

  private final List<SendStream> sendStreams;
  private final List<ReceiveStream> receiveStreams =
      LANES.stream().map(ReceiveStream::new).toList();
  private final Acknowledger acknowledger = new Acknowledger(receiveStreams);
  private final ThroughputMonitor throughput;
  private final byte[] receivedPacket = new byte[Frames.MAXIMUM_PACKET_LENGTH];
  private final PacketCipher receiveCipher;
  private final DatagramPath path;
  private final PacketWriter writer;
  private final LinkOutput output;
  private final DataRateLimits rateLimits;
  private long streamFrameCount;
  private long invalidCount;
  private long replayedCount;
  private long fallbackCount;

  /**
   * Each secret must be random, and used for one direction of one connection only.
   *
   * @param packetLength of the sent packets, from {@link Frames#BASE_PACKET_LENGTH} to {@link
   *     Frames#MAXIMUM_PACKET_LENGTH}
   */
  public LinkProtocol(
      byte[] sendSecret,
      byte[] receiveSecret,
      LinkOutput output,
      TrialScheduler trialScheduler,
      UplinkPacer pacer,
      int packetLength,
      long nowMicros) {
    this(sendSecret, receiveSecret, output, trialScheduler, pacer, packetLength, 0, nowMicros);
  }

  LinkProtocol(
      byte[] sendSecret,
      byte[] receiveSecret,
      LinkOutput output,
      TrialScheduler trialScheduler,
      UplinkPacer pacer,
      int packetLength,
      long skippedPacketCount,
      long nowMicros) {
    this.output = output;
    sendStreams = LANES.stream().map(lane -> new SendStream(lane, packetLength)).toList();
    throughput = new ThroughputMonitor(sendStreams);
    rateLimits =
        new DataRateLimits(pacer, List.copyOf(sendStreams.subList(1, LANES.size())), packetLength);
    receiveCipher = new PacketCipher(receiveSecret);
    PacketCipher sendCipher = new PacketCipher(sendSecret);
    path =
        new DatagramPath(
            trialScheduler, sendCipher.getFirstPacketNumber() + skippedPacketCount, nowMicros);
    writer = new PacketWriter(path, sendCipher, output, packetLength);
  }

  /** Returns false if the message is too long or the lane is full. The array must not change. */
  public boolean addMessage(Lane lane, byte[] message) {
    return getSendStream(lane).addMessage(message);
  }

  public long getQueuedBytes(Lane lane) {
    return getSendStream(lane).getQueuedBytes();
  }

  /** Returns a bound on the memory of the messages in both directions. */
  public long computeBufferedBytes() {
    long byteCount = 0;
    for (int index = 0; index < LANES.size(); index++) {
      byteCount +=
          sendStreams.get(index).getBufferedBytes() + receiveStreams.get(index).getBufferedBytes();
    }
    return byteCount;
  }

  public void setDataRates(DataRates rates) {
    rateLimits.setRates(rates);
  }

  public boolean hasMessage(Lane lane) {
    return receiveStreams.get(lane.ordinal()).hasMessage();
  }

  /** Asks the peer to send no new segment, because its messages are not being taken. */
  public void setReadingPaused(boolean isPaused) {
    for (ReceiveStream stream : receiveStreams) {
      stream.setPaused(isPaused);
    }
  }

  /** Returns whether {@link #takeMessage} has opened a window for which the peer may be waiting. */
  public boolean hasWindowUpdate(Lane lane) {
    return receiveStreams.get(lane.ordinal()).hasWindowUpdate();
  }

  /** Removes the next message, which must exist. Returns null if its record is malformed. */
  public @Nullable ByteBuffer takeMessage(Lane lane) {
    try {
      return receiveStreams.get(lane.ordinal()).takeMessage();
    } catch (InvalidDataException _) {
      invalidCount++;
      return null;
    }
  }

  /** Returns whether the datagram was authentic and new. Any other is dropped and counted. */
  public boolean receiveDatagram(byte[] datagram, int length, long nowMicros) {
    boolean hasValidLength =
        length >= PacketCipher.HEADER_LENGTH + PacketCipher.TAG_LENGTH
            && length <= MAXIMUM_DATAGRAM_LENGTH;
    long number = hasValidLength ? ByteBuffer.wrap(datagram).getLong() : -1;
    if (!isPlausibleNumber(number)) {
      invalidCount++;
      return false;
    }
    if (!acknowledger.replayWindow.isNew(number)) {
      replayedCount++;
      return false;
    }
    int packetLength = receiveCipher.decryptPacket(number, datagram, length, receivedPacket);
    if (packetLength < 0) {
      invalidCount++;
      return false;
    }
    acknowledger.recordDatagram(number, nowMicros);
    readPacket(ByteBuffer.wrap(receivedPacket, 0, packetLength), true, nowMicros);
    return true;
  }

  public void receiveStreamPacket(ByteBuffer packet, long nowMicros) {
    readPacket(packet, false, nowMicros);
  }

  /** Sends what is due and allowed, and returns the time of the next call. */
  public long sendPackets(long nowMicros) {
    writer.setTime(nowMicros);
    detectPathFailure(nowMicros);
    path.updateTrial(nowMicros);
    for (ReceiveStream stream : receiveStreams) {
      if (stream.hasWindowUpdate()) {
        acknowledger.recordWindowUpdate(nowMicros);
      }
    }
    if (path.isUsable()) {
      sendDatagrams(nowMicros);
    } else {
      sendStreamPackets(nowMicros);
    }
    rateLimits.discardIdleReservation();
    long signalMicros = Math.min(acknowledger.getDeadlineMicros(), getPingMicros());
    long timerMicros = Math.min(signalMicros, getSendStream(Lane.CONTROL).getRepeatDeadline());
    return Math.min(
        Math.ceilDiv(timerMicros, TIMER_STEP_MICROS) * TIMER_STEP_MICROS, computePacingDeadline());
  }

  public boolean usesDatagrams() {
    return path.isUsable();
  }

  public LinkLoad getLoad(long nowMicros) {
    if (getSendStream(Lane.BATCH).isBacklogged(nowMicros)) {
      return LinkLoad.BACKLOGGED;
    }
    return path.isUsable() && path.roundTrip.getExcessDelayMicros() > 0
        ? LinkLoad.QUEUED
        : LinkLoad.NORMAL;
  }

  /** Returns whether a queue on the path has just overflowed. It may have drained since. */
  public boolean hasQueueLoss(long nowMicros) {
    return path.isUsable() && path.getController().hasQueueLoss(nowMicros);
  }

  public LinkStatistics createStatistics() {
    CongestionController controller = path.getController();
    return new LinkStatistics(
        path.isUsable(),
        path.roundTrip.getSmoothedMicros(),
        path.roundTrip.getMinimumMicros(),
        controller.getWindowBytes(),
        controller.getBulkWindowBytes(),
        controller.getRandomLossRate(),
        sumSendStreams(SendStream::getQueuedBytes),
        writer.getSentCount(),
        writer.getSentByteCount(),
        Math.max(0, path.getLostPacketCount()),
        acknowledger.getReceivedCount(),
        sumSendStreams(SendStream::getRedundantFrameCount),
        receiveStreams.stream().mapToLong(ReceiveStream::getRecoveredCount).sum(),
        sumSendStreams(SendStream::getRetransmissionCount),
        path.getReductionCount(),
        invalidCount,
        replayedCount,
        fallbackCount);
  }

  private boolean isPlausibleNumber(long number) {
    long firstNumber = receiveCipher.getFirstPacketNumber();
    long largestNumber = Math.max(firstNumber, acknowledger.replayWindow.getLargestNumber());
    return number >= firstNumber && number - largestNumber <= MAXIMUM_NUMBER_GAP;
  }

  private SendStream getSendStream(Lane lane) {
    return sendStreams.get(lane.ordinal());
  }

  private long sumSendStreams(ToLongFunction<SendStream> value) {
    return sendStreams.stream().mapToLong(value).sum();
  }

  private void readPacket(ByteBuffer packet, boolean isDatagram, long nowMicros) {
    boolean isEliciting = false;
    boolean isUrgent = !isDatagram;
    try {
      while (packet.hasRemaining()) {
        byte type = packet.get();
        switch (type) {
          case Frames.PADDING -> packet.position(packet.limit());
          case Frames.PING -> isUrgent = true;
          case Frames.ACKNOWLEDGEMENT -> readAcknowledgement(packet, isDatagram, nowMicros);
          case Frames.SEGMENT -> {
            Lane lane = readLane(packet);
            isUrgent |= lane.isRequested();
            receiveStreams.get(lane.ordinal()).readSegment(packet);
          }
          case Frames.PARITY -> receiveStreams.get(readLane(packet).ordinal()).readParity(packet);
          default -> throw new InvalidDataException("unknown frame type=" + type);
        }
        isEliciting |= type != Frames.PADDING && type != Frames.ACKNOWLEDGEMENT;
        if (type == Frames.ACKNOWLEDGEMENT) {
          // A packet ends with its acknowledgement, so it cannot demand that work repeatedly.
          break;
        }
      }
    } catch (InvalidDataException | BufferUnderflowException _) {
      invalidCount++;
    }
    if (isEliciting) {
      acknowledger.recordElicitingPacket(isDatagram, isUrgent, nowMicros);
    }
  }

  private static Lane readLane(ByteBuffer packet) {
    int ordinal = Byte.toUnsignedInt(packet.get());
    if (ordinal >= LANES.size()) {
      throw new InvalidDataException("unknown lane=" + ordinal);
    }
    return LANES.get(ordinal);
  }

  /** Over TCP the packet fields are ignored: they would not show that UDP works both ways. */
  private void readAcknowledgement(ByteBuffer packet, boolean isDatagram, long nowMicros) {
    long largestNumber = packet.getLong();
    int receivedCount = packet.getInt();
    long delayMicros = Integer.toUnsignedLong(packet.getInt());
    long lossThresholdMicros = DatagramPath.NO_LOSS_THRESHOLD;
    if (isDatagram) {
      boolean wasUsable = path.isUsable();
      lossThresholdMicros =
          path.recordAcknowledgement(largestNumber, receivedCount, delayMicros, nowMicros);
      if (path.isUsable() && !wasUsable) {
        sendStreams.forEach(stream -> stream.restartTransmission(true));
      }
    }
    for (SendStream stream : sendStreams) {
      stream.readAcknowledgement(packet, lossThresholdMicros);
    }
  }

  private void detectPathFailure(long nowMicros) {
    if (!path.isUsable()) {
      return;
    }
    boolean isDegraded =
        throughput.detectLowThroughput(path.roundTrip.getMinimumMicros(), nowMicros);
    for (SendStream stream : sendStreams) {
      isDegraded |= stream.hasExcessiveLoss();
    }
    if (path.updateSilence(nowMicros) || isDegraded) {
      path.abandonPath(isDegraded, nowMicros);
      throughput.resetMeasurements();
      sendStreams.forEach(stream -> stream.restartTransmission(false));
      // The last acknowledgement over UDP may have been lost, and with it a window update.
      acknowledger.recordWindowUpdate(nowMicros);
      fallbackCount++;
    }
  }

  private long getPingMicros() {
    boolean hasUnacknowledgedData = false;
    for (SendStream stream : sendStreams) {
      hasUnacknowledgedData |= stream.hasUnacknowledgedSegments();
    }
    return path.getPingMicros(hasUnacknowledgedData);
  }

  private void writePing() {
    writer.writeSignal(ByteBuffer.wrap(new byte[] {Frames.PING}), true);
  }

  private void sendStreamPackets(long nowMicros) {
    // A pause can come from a reordered acknowledgement, and only UDP has pings that correct it.
    sendStreams.forEach(SendStream::endPause);
    boolean isAcknowledgementDue = acknowledger.getDeadlineMicros() <= nowMicros;
    if (getPingMicros() <= nowMicros) {
      writePing();
    }
    if (isAcknowledgementDue && acknowledger.hasUnacknowledgedDatagram()) {
      writer.writeSignal(acknowledger.createFrame(nowMicros), false);
    }
    writer.finishProbe();
    if (isAcknowledgementDue) {
      if (output.isStreamWritable()) {
        writer.writeSignal(acknowledger.createFrame(nowMicros), false);
        writer.finishPacket();
        acknowledger.confirmFrame(nowMicros);
      } else {
        acknowledger.postponeFrame(nowMicros);
      }
    }
    while (output.isStreamWritable()) {
      Lane lane = selectLane(streamFrameCount % STREAM_BULK_PERIOD == 0, false, nowMicros);
      if (lane == null) {
        break;
      }
      streamFrameCount++;
      getSendStream(lane).writeFrame(writer.selectLane(lane, 0), 0, nowMicros);
    }
    writer.finishPacket();
  }

  private void sendDatagrams(long nowMicros) {
    CongestionController controller = path.getController();
    controller.refillTokens(nowMicros);
    while (output.isDatagramWritable()) {
      Lane lane = selectLane(controller.isBulkStarved(), true, nowMicros);
      if (lane == null) {
        break;
      }
      SendStream stream = getSendStream(lane);
      double lossRate = controller.getProtectedLossRate(lane, stream.getQueuedBytes(), nowMicros);
      stream.writeFrame(writer.selectLane(lane, lossRate), lossRate, nowMicros);
    }
    SendStream control = getSendStream(Lane.CONTROL);
    boolean isAcknowledgementDue = acknowledger.getDeadlineMicros() <= nowMicros;
    if (writer.hasOpenPacket()
        || isAcknowledgementDue
        || control.getRepeatDeadline() <= nowMicros) {
      control.writeRepeats(
          writer.selectLane(Lane.CONTROL, controller.getRandomLossRate()),
          controller.getAvailableBytes(Lane.CONTROL),
          nowMicros);
    }
    if (writer.hasData()
        ? controller.isWindowLimited() && writer.getFreeLength() > 0
        : getPingMicros() <= nowMicros) {
      writePing();
    }
    if (isAcknowledgementDue || (writer.hasOpenPacket() && acknowledger.canJoinPacket(nowMicros))) {
      ByteBuffer frame = acknowledger.createFrame(nowMicros);
      if (isAcknowledgementDue || frame.remaining() <= writer.getFreeLength()) {
        writer.writeSignal(frame, false);
        acknowledger.confirmFrame(nowMicros);
      }
    }
    writer.finishPacket();
  }

  /** Returns the first lane by priority that has a frame and may send it, charged, or null. */
  private @Nullable Lane selectLane(boolean prefersBulk, boolean isWindowed, long nowMicros) {
    for (Lane lane : prefersBulk ? LANES_WITH_BULK_FIRST : LANES) {
      if (getSendStream(lane).hasFrame()
          && (!isWindowed || path.getController().getAvailableBytes(lane) > 0)
          && rateLimits.tryChargeFrame(lane, nowMicros)) {
        return lane;
      }
    }
    return null;
  }

  private long computePacingDeadline() {
    long deadlineMicros = Long.MAX_VALUE;
    for (Lane lane : LANES) {
      if (getSendStream(lane).hasFrame()
          && (path.isUsable() ? output.isDatagramWritable() : output.isStreamWritable())) {
        long windowMicros =
            path.isUsable() ? path.getController().getReleaseMicros(lane) : Long.MIN_VALUE;
        deadlineMicros =
            Math.min(deadlineMicros, Math.max(windowMicros, rateLimits.getReleaseMicros(lane)));
      }
    }
    return deadlineMicros;
  }
}
