package org.zinnia.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.LinkStatistics;

/** Two link protocols on a {@link SimulatedNetwork}. Every delivered message is verified. */
final class SimulatedLink {
  static final int MINIMUM_MESSAGE_LENGTH = 16;

  /** The datagrams that a socket holds with the stock limit of Linux. */
  private static final int SOCKET_CAPACITY = 185;

  /** One direction of the UDP path. TCP has the same delay and bottleneck, and no loss. */
  static final class Path {
    long delayMicros;
    long reorderMicros;
    double lossRate;
    long burstMicros;
    double duplicationRate;
    int maximumDatagramLength = Integer.MAX_VALUE;
    SimulatedNetwork.Bottleneck bottleneck;

    /**
     * The receiver acknowledges each datagram as if the bottleneck had not dropped or delayed it.
     */
    boolean hidesCongestion;

    Consumer<byte[]> observer = _ -> {};
    private long burstStartMicros;
    private long burstEndMicros;
  }

  record Delivery(int id, int length, long sentMicros, long delayMicros) {}

  final End first;
  final End second;

  private final SimulatedNetwork network;

  SimulatedLink(SimulatedNetwork network, long roundTripMillis) {
    this(network, roundTripMillis, 0);
  }

  SimulatedLink(SimulatedNetwork network, long roundTripMillis, long skippedPacketCount) {
    this(network, roundTripMillis, skippedPacketCount, new TrialScheduler());
  }

  SimulatedLink(
      SimulatedNetwork network,
      long roundTripMillis,
      long skippedPacketCount,
      TrialScheduler firstScheduler) {
    this(network, roundTripMillis, skippedPacketCount, firstScheduler, new UplinkPacer());
  }

  /** Links with the same {@code firstScheduler} and pacer have their first ends on one node. */
  SimulatedLink(
      SimulatedNetwork network,
      long roundTripMillis,
      long skippedPacketCount,
      TrialScheduler firstScheduler,
      UplinkPacer firstPacer) {
    this.network = network;
    byte[] firstSecret = new byte[PacketCipher.SECRET_LENGTH];
    byte[] secondSecret = new byte[PacketCipher.SECRET_LENGTH];
    network.random.nextBytes(firstSecret);
    network.random.nextBytes(secondSecret);
    first = new End(firstSecret, secondSecret, firstScheduler, firstPacer, skippedPacketCount);
    second =
        new End(
            secondSecret, firstSecret, new TrialScheduler(), new UplinkPacer(), skippedPacketCount);
    first.peer = second;
    second.peer = first;
    configurePaths(path -> path.delayMicros = roundTripMillis * 500);
    network.schedule(0, first::sendPackets);
    network.schedule(0, second::sendPackets);
  }

  void configurePaths(Consumer<Path> change) {
    change.accept(first.path);
    change.accept(second.path);
  }

  final class End implements LinkOutput {
    final Path path = new Path();
    final LinkProtocol protocol;
    boolean isReading = true;
    long streamBytes;

    private final Map<Lane, List<Delivery>> deliveries = new EnumMap<>(Lane.class);
    private final int[] sentCounts = new int[Lane.values().length];
    private final List<byte[]> socket = new ArrayList<>();
    private boolean isPaused;
    private End peer;
    private long timerMicros = Long.MAX_VALUE;
    private int unsentStreamBytes;
    private long streamArrivalMicros;

    private End(
        byte[] sendSecret,
        byte[] receiveSecret,
        TrialScheduler scheduler,
        UplinkPacer pacer,
        long skippedPacketCount) {
      protocol =
          new LinkProtocol(
              sendSecret,
              receiveSecret,
              this,
              scheduler,
              pacer,
              network.packetLength,
              skippedPacketCount,
              network.nowMicros);
      Arrays.stream(Lane.values()).forEach(lane -> deliveries.put(lane, new ArrayList<>()));
    }

    boolean sendMessage(Lane lane, int length) {
      int id = sentCounts[lane.ordinal()];
      boolean isAccepted = protocol.addMessage(lane, createMessage(id, length, network.nowMicros));
      sentCounts[lane.ordinal()] += isAccepted ? 1 : 0;
      sendPackets();
      return isAccepted;
    }

    /** Sends the batches and control messages of one link at the peak load. */
    void sendPeakLoad(long durationMillis) {
      network.repeat(40, durationMillis, () -> sendMessage(Lane.BATCH, 9_000));
      network.repeat(40, durationMillis, () -> sendMessage(Lane.CONTROL, 1_200));
      network.repeat(15, durationMillis, () -> sendMessage(Lane.CONTROL, 180));
    }

    /** Sends batches at {@code bytesPerSecond}, and the votes of 20 blocks a second. */
    void sendBatches(int bytesPerSecond, long durationMillis) {
      int count = Math.ceilDiv(bytesPerSecond / 25, 70_000);
      for (int index = 0; index < count; index++) {
        network.repeat(
            40, durationMillis, () -> sendMessage(Lane.BATCH, bytesPerSecond / 25 / count));
      }
      network.repeat(50, durationMillis, () -> sendMessage(Lane.CONTROL, 1_000));
      network.repeat(50, durationMillis, () -> sendMessage(Lane.CONTROL, 1_000));
    }

    /** Keeps 8 MB waiting in {@code lane}, or as much as fits. */
    void saturateLane(Lane lane, long durationMillis) {
      network.repeat(
          10,
          durationMillis,
          () -> {
            boolean isAccepted = true;
            while (isAccepted && getStatistics().queuedBytes() < 8 << 20) {
              isAccepted = sendMessage(lane, 250_000);
            }
          });
    }

    LinkStatistics getStatistics() {
      return protocol.createStatistics();
    }

    List<Delivery> getDeliveries(Lane lane) {
      return deliveries.get(lane);
    }

    /** Returns the rate at which {@code lane} delivered to this end since {@code startMillis}. */
    double measureMegabits(Lane lane, long startMillis) {
      long bytes =
          getDeliveries(lane).stream()
              .filter(delivery -> delivery.sentMicros + delivery.delayMicros >= startMillis * 1000)
              .mapToLong(Delivery::length)
              .sum();
      return 8.0 * bytes / (network.nowMicros - startMillis * 1000);
    }

    /** Returns a percentile of the delay beyond that of the path, in milliseconds. */
    double measureAddedDelay(Lane lane, double percentile) {
      long[] delays =
          getDeliveries(lane).stream().mapToLong(Delivery::delayMicros).sorted().toArray();
      return (delays[(int) (percentile / 100 * (delays.length - 1))] - peer.path.delayMicros) / 1e3;
    }

    /** Asserts that each accepted message arrived once, and control messages in order. */
    void assertCompleteDelivery() {
      for (Lane lane : Lane.values()) {
        int[] ids = getDeliveries(lane).stream().mapToInt(Delivery::id).toArray();
        if (lane != Lane.CONTROL) {
          Arrays.sort(ids);
        }
        int[] expected = new int[peer.sentCounts[lane.ordinal()]];
        Arrays.setAll(expected, index -> index);
        assertThat(Arrays.mismatch(ids, expected)).as("first mismatch in %s", lane).isEqualTo(-1);
      }
    }

    /** Stops this end's process. Its socket keeps what fits. */
    void pauseProcess(long durationMillis) {
      isPaused = true;
      network.schedule(
          1000 * durationMillis,
          () -> {
            isPaused = false;
            socket.forEach(each -> protocol.receiveDatagram(each, each.length, network.nowMicros));
            socket.clear();
            readMessages();
          });
    }

    void receiveDatagram(byte[] datagram) {
      if (isPaused) {
        if (socket.size() < SOCKET_CAPACITY) {
          socket.add(datagram);
        }
        return;
      }
      protocol.receiveDatagram(datagram, datagram.length, network.nowMicros);
      readMessages();
    }

    void readMessages() {
      for (Lane lane : Lane.values()) {
        while (isReading && protocol.hasMessage(lane)) {
          ByteBuffer message = protocol.takeMessage(lane).slice();
          int id = message.getInt(0);
          long sentMicros = message.getLong(Integer.BYTES);
          int length = message.getInt(Integer.BYTES + Long.BYTES);
          assertThat(message.mismatch(ByteBuffer.wrap(createMessage(id, length, sentMicros))))
              .isEqualTo(-1);
          getDeliveries(lane)
              .add(new Delivery(id, length, sentMicros, network.nowMicros - sentMicros));
        }
      }
      sendPackets();
    }

    @Override
    public boolean isDatagramWritable() {
      return true;
    }

    @Override
    public void sendDatagram(byte[] datagram, int length, boolean canJoin) {
      byte[] copy = Arrays.copyOf(datagram, length);
      path.observer.accept(copy);
      long queueMicros = path.bottleneck == null ? 0 : path.bottleneck.enqueuePacket(length);
      queueMicros = path.hidesCongestion ? 0 : queueMicros;
      if (queueMicros < 0 || length > path.maximumDatagramLength || sampleLoss()) {
        return;
      }
      Random random = network.random;
      for (int count = random.nextDouble() < path.duplicationRate ? 2 : 1; count > 0; count--) {
        network.schedule(
            queueMicros + path.delayMicros + random.nextLong(path.reorderMicros + 1),
            () -> peer.receiveDatagram(copy));
      }
    }

    @Override
    public boolean isStreamWritable() {
      return unsentStreamBytes < 16 << 10;
    }

    /** The stream carries 80 Mbit/s. */
    @Override
    public void sendStreamPacket(byte[] packet, int length) {
      ByteBuffer copy = ByteBuffer.wrap(Arrays.copyOf(packet, length));
      streamBytes += length;
      unsentStreamBytes += length;
      long sendMicros = unsentStreamBytes / 10;
      network.schedule(
          sendMicros,
          () -> {
            unsentStreamBytes -= length;
            sendPackets();
          });
      streamArrivalMicros =
          Math.max(streamArrivalMicros, network.nowMicros + sendMicros + path.delayMicros);
      network.schedule(
          streamArrivalMicros - network.nowMicros,
          () -> {
            peer.protocol.receiveStreamPacket(copy, network.nowMicros);
            peer.readMessages();
          });
    }

    private boolean sampleLoss() {
      if (path.burstMicros == 0) {
        return network.random.nextDouble() < path.lossRate;
      }
      while (path.burstEndMicros <= network.nowMicros) {
        double meanGapMicros = path.burstMicros * (1 / path.lossRate - 1);
        path.burstStartMicros =
            path.burstEndMicros + (long) (meanGapMicros * network.random.nextExponential());
        path.burstEndMicros =
            path.burstStartMicros + (long) (path.burstMicros * network.random.nextExponential());
      }
      return network.nowMicros >= path.burstStartMicros;
    }

    /** Timers fire on whole milliseconds, as in a node. */
    private void sendPackets() {
      if (isPaused) {
        return;
      }
      long deadlineMicros = Math.ceilDiv(protocol.sendPackets(network.nowMicros), 1000) * 1000;
      assertThat(deadlineMicros > network.nowMicros).as("the deadline is in the future").isTrue();
      if (deadlineMicros < timerMicros) {
        timerMicros = deadlineMicros;
        network.schedule(
            deadlineMicros - network.nowMicros,
            () -> {
              if (timerMicros == deadlineMicros) {
                timerMicros = Long.MAX_VALUE;
                sendPackets();
              }
            });
      }
    }
  }

  private static byte[] createMessage(int id, int length, long sentMicros) {
    ByteBuffer message = ByteBuffer.allocate(length).putInt(id).putLong(sentMicros).putInt(length);
    while (message.remaining() >= Long.BYTES) {
      message.putLong((id + 1) * 0x9e3779b97f4a7c15L * message.position());
    }
    return message.array();
  }
}
