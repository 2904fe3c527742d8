package org.zinnia.node.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorConnectionTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsReadingAfterItsRequestWhileTheResponseIsUnread(boolean isAnsweredEarly) {
    var channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    channel.config().setAutoRead(false);
    var connection = new OperatorConnection(channel, (_, _) -> {});
    channel.pipeline().addLast(connection);
    channel.writeInbound(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
    if (!isAnsweredEarly) {
      channel.writeInbound(LastHttpContent.EMPTY_LAST_CONTENT);
    }

    connection.finishResponse(LastHttpContent.EMPTY_LAST_CONTENT);
    channel.runPendingTasks();
    assertThat(channel.config().isAutoRead()).isEqualTo(isAnsweredEarly);
    channel.writeInbound(LastHttpContent.EMPTY_LAST_CONTENT);

    assertThat(channel.isOpen()).isTrue();
    assertThat(channel.config().isAutoRead()).isFalse();
  }
}
