package org.zinnia.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.node.hook.LinkShaper;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

class ConnectionTest implements TransportListener {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final TransportCounters counters = new TransportCounters();
  private final List<Message> messages = new ArrayList<>();
  private final Connection connection;

  ConnectionTest() {
    var key = SoftwareSigningKey.generate();
    var loop = channel.eventLoop();
    var setup =
        new TransportSetup(
            Digest.ZERO, key, null, "", 1_000, LinkShaper.NONE, loop, loop, this, counters);
    var receiver =
        new FrameReceiver(
            loop,
            setup,
            deliveries -> deliveries.forEach(delivery -> messages.add(delivery.message())));
    connection =
        new Connection(
            setup,
            key.getPublicKey(),
            Lane.CONSENSUS,
            true,
            channel,
            new FrameSender(loop),
            receiver);
    channel.pipeline().addLast(connection);
    connection.enableDecoding();
  }

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @Test
  void skipsAMalformedFrameAndAHeartbeatInAStreamOfSingleBytes() {
    var stream =
        new ByteWriter()
            .writeSizedBytes(new byte[] {1, 99})
            .writeInt(0)
            .writeSizedBytes(encodeHello())
            .toBytes();

    for (byte value : stream) {
      receiveBytes(new byte[] {value});
    }

    assertThat(messages).containsExactly(new GossipMessage.Hello(7));
    assertThat(counters.malformedFrames.sum()).isOne();
    assertThat(channel.isOpen()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Message.MAXIMUM_LENGTH + 1})
  void closesOnAnInvalidFrameLength(int length) {
    receiveBytes(new ByteWriter().writeInt(length).toBytes());

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void pausesDecodingAndReadingWhileTheCoreIsBehind() {
    var stream = new ByteWriter();
    for (int index = 0; index < 30_000; index++) {
      stream.writeSizedBytes(encodeHello());
    }

    receiveBytes(stream.toBytes());
    int decodedCount = messages.size();
    assertThat(decodedCount).isBetween(1, 1_000);
    assertThat(channel.config().isAutoRead()).isFalse();

    connection.releaseUndeliveredCost(Lane.CONSENSUS.deliveryLimit);
    channel.runPendingTasks();
    assertThat(messages).hasSizeGreaterThan(decodedCount);
  }

  @Override
  public void onPeerConnected(PublicKey peer) {}

  @Override
  public void onPeerDisconnected(PublicKey peer) {}

  @Override
  public void onMessage(PublicKey peer, Message message) {}

  @Override
  public boolean isReadingPaused(PublicKey peer) {
    return false;
  }

  @Override
  public void checkSignatures(List<Batch> batches) {}

  private void receiveBytes(byte[] bytes) {
    channel.writeInbound(Unpooled.copiedBuffer(bytes));
    channel.runPendingTasks();
  }

  private static byte[] encodeHello() {
    return MessageCodec.writeMessage(new ByteWriter(), new GossipMessage.Hello(7)).toBytes();
  }
}
