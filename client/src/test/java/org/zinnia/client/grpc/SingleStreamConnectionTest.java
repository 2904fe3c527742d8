package org.zinnia.client.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SingleStreamConnectionTest {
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

  private void receivePing() {
    channel.writeInbound(
        Unpooled.buffer()
            .writeMedium(8)
            .writeByte(Http2FrameTypes.PING)
            .writeByte(0)
            .writeInt(0)
            .writeLong(1));
  }

  private static final class TestConnection extends SingleStreamConnection<Wire.SubmitRequest> {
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
    protected void onMessage(Wire.SubmitRequest message) {}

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
