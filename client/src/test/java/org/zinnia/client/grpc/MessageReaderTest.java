package org.zinnia.client.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MessageReaderTest {
  private static final int WINDOW_BYTES = 100;

  private final List<Integer> epochs = new ArrayList<>();
  private final MessageReader<Wire.SubmitRequest> reader =
      new MessageReader<>(
          BoundedParser.createRequestParser(GatewayServiceGrpc.getSubmitTransfersMethod()),
          WINDOW_BYTES,
          16,
          request -> epochs.add(request.getKnownEpoch()));

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7, 10, 100})
  void deliversMessagesAcrossFrameBoundaries(int frameLength) {
    ByteBuf data = encodeRequests(10);
    reader.requestMessages(10);
    while (data.isReadable()) {
      reader.addData(data.readSlice(Math.min(frameLength, data.readableBytes())), 0);
    }

    assertThat(epochs).isEqualTo(IntStream.range(0, 10).boxed().toList());
    assertThat(reader.hasBufferedData()).isFalse();
  }

  @Test
  void withholdsTheWindowUntilTheBufferedMessagesAreRequested() {
    ByteBuf data = encodeRequests(10);
    int byteCount = data.readableBytes();
    reader.requestMessages(1);
    reader.addData(data, 2);
    assertThat(epochs).containsExactly(0);
    assertThat(reader.takeWindowIncrement()).isZero();

    reader.requestMessages(10);
    assertThat(epochs).hasSize(10);
    assertThat(reader.takeWindowIncrement()).isEqualTo(byteCount + 2);
    assertThatThrownBy(() -> reader.addData(encodeRequests(20), 0))
        .hasMessageContaining("windowBytes=100");
  }

  @ParameterizedTest
  @CsvSource({"1, 0, compressed", "0, 17, 17 bytes", "0, -1, 4294967295 bytes", "0, 1, malformed"})
  void rejectsAnInvalidMessage(int flag, int length, String expectedMessage) {
    reader.requestMessages(1);
    assertThatThrownBy(
            () ->
                reader.addData(
                    Unpooled.buffer().writeByte(flag).writeInt(length).writeByte(0xff), 0))
        .hasMessageContaining(expectedMessage);
  }

  private static ByteBuf encodeRequests(int count) {
    ByteBuf data = Unpooled.buffer();
    for (int epoch = 0; epoch < count; epoch++) {
      byte[] bytes = Wire.SubmitRequest.newBuilder().setKnownEpoch(epoch).build().toByteArray();
      data.writeByte(0).writeInt(bytes.length).writeBytes(bytes);
    }
    return data;
  }
}
