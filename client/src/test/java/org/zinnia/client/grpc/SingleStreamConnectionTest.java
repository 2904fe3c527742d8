package org.zinnia.client.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SingleStreamConnectionTest {
  private static final byte[] EMPTY_MESSAGE = new byte[5];

  private final TestConnection connection = new TestConnection();
  private final EmbeddedChannel channel = new EmbeddedChannel(connection);

  @AfterEach
  void releaseBuffers() {
    channel.finishAndReleaseAll();
  }

  @Test
  void closesAConnectionThatSendsOnlyPings() {
    IntStream.range(0, 3).forEach(_ -> receivePing());
    assertThat(channel.isOpen()).isTrue();

    receivePing();

    assertThat(channel.isOpen()).isFalse();
  }

  /** gRPC clients measure the bandwidth with a ping after they receive data. */
  @Test
  void acceptsAPingAfterEachMessage() {
    for (int count = 0; count < 20; count++) {
      connection.sendMessage(Wire.SubmitResponse.getDefaultInstance());
      receivePing();
    }

    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void refusesFurtherStreamsAndContinuesTheFirst() {
    connection.requestMessages(2);
    channel.releaseOutbound();
    receiveFrame(Http2FrameTypes.HEADERS, 3, new byte[0]);
    assertThat(readOutput())
        .isEqualTo(encodeFrame(Http2FrameTypes.RST_STREAM, 3, Ints.toByteArray(7)));
    receiveFrame(Http2FrameTypes.DATA, 3, EMPTY_MESSAGE);
    assertThat(readOutput())
        .isEqualTo(
            encodeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, Ints.toByteArray(EMPTY_MESSAGE.length)));
    receiveFrame(Http2FrameTypes.HEADERS, 3, new byte[0]);
    receiveFrame(Http2FrameTypes.RST_STREAM, 3, Ints.toByteArray(8));
    assertThat(connection.messageCount).isZero();
    receiveFrame(Http2FrameTypes.DATA, 1, EMPTY_MESSAGE);
    assertThat(connection.messageCount).isOne();
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void addsNoWindowOfARefusedStreamToTheFirst() {
    var message =
        Wire.SubmitResponse.newBuilder().addFinalProofs(ByteString.copyFrom(new byte[1 << 17]));
    connection.sendMessage(message.build());
    receiveFrame(Http2FrameTypes.HEADERS, 3, new byte[0]);
    receiveFrame(Http2FrameTypes.WINDOW_UPDATE, 0, Ints.toByteArray(1 << 20));
    receiveFrame(Http2FrameTypes.WINDOW_UPDATE, 3, Ints.toByteArray(1 << 20));
    assertThat(connection.hasUnsent()).isTrue();
    receiveFrame(Http2FrameTypes.WINDOW_UPDATE, 1, Ints.toByteArray(1 << 20));
    assertThat(connection.hasUnsent()).isFalse();
  }

  @Test
  void closesAConnectionThatKeepsOpeningStreams() {
    IntStream.rangeClosed(1, 1_024)
        .forEach(index -> receiveFrame(Http2FrameTypes.HEADERS, 2 * index + 1, new byte[0]));
    assertThat(channel.isOpen()).isTrue();
    receiveFrame(Http2FrameTypes.HEADERS, 2_051, new byte[0]);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void closesAConnectionWithDataOfAStreamThatWasNeverOpened() {
    receiveFrame(Http2FrameTypes.DATA, 3, EMPTY_MESSAGE);
    assertThat(channel.isOpen()).isFalse();
  }

  private void receivePing() {
    receiveFrame(Http2FrameTypes.PING, 0, new byte[8]);
  }

  private void receiveFrame(byte type, int streamId, byte[] payload) {
    channel.writeInbound(encodeFrame(type, streamId, payload));
  }

  private static ByteBuf encodeFrame(byte type, int streamId, byte[] payload) {
    return Unpooled.buffer()
        .writeMedium(payload.length)
        .writeByte(type)
        .writeByte(type == Http2FrameTypes.HEADERS ? Http2Flags.END_HEADERS : 0)
        .writeInt(streamId)
        .writeBytes(payload);
  }

  private ByteBuf readOutput() {
    ByteBuf output = Unpooled.buffer();
    channel.outboundMessages().forEach(message -> output.writeBytes((ByteBuf) message));
    channel.releaseOutbound();
    return output;
  }

  private static final class TestConnection extends SingleStreamConnection<Wire.SubmitRequest> {
    int messageCount;

    TestConnection() {
      super(
          BoundedParser.createRequestParser(GatewayServiceGrpc.getSubmitTransfersMethod()),
          1 << 17,
          1 << 10);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      startConnection(context, new Http2Settings());
      sendHeaders(new DefaultHttp2Headers(), false);
    }

    @Override
    protected void onHeaders(Http2Headers headers, boolean endsStream) {}

    @Override
    protected void onMessage(Wire.SubmitRequest message) {
      messageCount++;
    }

    @Override
    protected void onEndOfStream() {}

    @Override
    protected void onWritable() {}

    @Override
    protected void onStreamFailure(Status status) {}

    @Override
    protected void onClosed(Status status) {}
  }
}
