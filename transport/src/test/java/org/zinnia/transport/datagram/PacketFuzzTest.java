package org.zinnia.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.stream.Frames;

/**
 * A faulty peer holds the keys, so it can authenticate any packet. Two protocols exchange real
 * traffic, of which a share is mutated below the encryption. Neither may throw or stop its timer.
 */
class PacketFuzzTest {
  private static final int[] EXTREME_VALUES = {0, 1, -1, 64, 65, 0x7fff, 0x3fff, Integer.MIN_VALUE};

  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 60));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void survivesMutatedPackets(int seed) {
    var network = new SimulatedNetwork(seed);
    var first = new MutatingEnd(network, 1, 2);
    var second = new MutatingEnd(network, 2, 1);
    first.peer = second;
    second.peer = first;
    for (var end : List.of(first, second)) {
      network.repeat(2, 3_000, end::runStep);
    }
    network.runFor(3_000);

    for (var end : List.of(first, second)) {
      assertThat(end.protocol.createStatistics().invalidPackets()).isPositive();
      assertThat(end.protocol.createStatistics().receivedPackets()).isPositive();
    }
  }

  private static final class MutatingEnd implements LinkOutput {
    final LinkProtocol protocol;
    MutatingEnd peer;

    private final SimulatedNetwork network;
    private final Random random;
    private final PacketCipher decryptor;
    private final PacketCipher encryptor;
    private final double mutationRate;

    MutatingEnd(SimulatedNetwork network, int sendSecretByte, int receiveSecretByte) {
      this.network = network;
      random = network.random;
      mutationRate = random.nextBoolean() ? 0.03 : 0.3;
      protocol =
          new LinkProtocol(
              createSecret(sendSecretByte),
              createSecret(receiveSecretByte),
              this,
              new TrialScheduler(),
              new UplinkPacer(),
              Frames.MAXIMUM_PACKET_LENGTH,
              0);
      decryptor = new PacketCipher(createSecret(sendSecretByte));
      encryptor = new PacketCipher(createSecret(sendSecretByte));
    }

    void runStep() {
      protocol.addMessage(
          Lane.values()[random.nextInt(Lane.values().length)],
          new byte[random.nextInt(1 << random.nextInt(15))]);
      for (Lane lane : Lane.values()) {
        while (protocol.hasMessage(lane)) {
          ByteBuffer message = protocol.takeMessage(lane);
          assertThat(message == null || message.remaining() <= lane.limitBytes).isTrue();
        }
      }
      assertThat(protocol.sendPackets(network.nowMicros) - network.nowMicros)
          .isBetween(1L, 6_000_000L);
    }

    @Override
    public boolean isDatagramWritable() {
      return true;
    }

    @Override
    public void sendDatagram(byte[] datagram, int length, boolean canJoin) {
      long number = ByteBuffer.wrap(datagram).getLong();
      byte[] plaintext = new byte[length];
      byte[] packet =
          mutatePacket(plaintext, decryptor.decryptPacket(number, datagram, length, plaintext));
      byte[] mutated = new byte[length];
      long mutatedNumber =
          random.nextInt(5_000) == 0 ? number + random.nextLong(1, 1L << 33) : number;
      int mutatedLength = encryptor.encryptPacket(mutatedNumber, packet, packet.length, mutated);
      if (random.nextInt(15) > 0) {
        network.schedule(
            random.nextInt(8_000),
            () -> peer.protocol.receiveDatagram(mutated, mutatedLength, network.nowMicros));
      }
    }

    @Override
    public boolean isStreamWritable() {
      return true;
    }

    @Override
    public void sendStreamPacket(byte[] packet, int length) {
      ByteBuffer mutated = ByteBuffer.wrap(mutatePacket(packet, length));
      network.schedule(4_000, () -> peer.protocol.receiveStreamPacket(mutated, network.nowMicros));
    }

    /** Most changes hit the first bytes, where the frame headers are. */
    private byte[] mutatePacket(byte[] original, int length) {
      ByteBuffer packet = ByteBuffer.wrap(Arrays.copyOf(original, length));
      while (packet.limit() > Integer.BYTES && random.nextDouble() < mutationRate) {
        int range = packet.limit() - Integer.BYTES + 1;
        int offset = random.nextInt(Math.min(range, 1 << random.nextInt(3, 12)));
        int extreme = EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)];
        switch (random.nextInt(6)) {
          case 0 -> packet.put(offset, (byte) (packet.get(offset) ^ (1 << random.nextInt(8))));
          case 1 -> packet.put(offset, (byte) random.nextInt());
          case 2 -> packet.putShort(offset, (short) extreme);
          case 3 -> packet.putInt(offset, extreme);
          case 4 -> packet.putInt(offset, packet.getInt(offset) + random.nextInt(-200, 200));
          default -> packet.limit(offset);
        }
      }
      return Arrays.copyOf(packet.array(), packet.limit());
    }

    private static byte[] createSecret(int value) {
      byte[] secret = new byte[PacketCipher.SECRET_LENGTH];
      Arrays.fill(secret, (byte) value);
      return secret;
    }
  }
}
