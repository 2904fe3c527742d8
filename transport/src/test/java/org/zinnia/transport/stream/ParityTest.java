package org.zinnia.transport.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.zinnia.transport.api.Lane;

class ParityTest implements FrameSink {
  private final Random random = new Random(1);
  private final List<ByteBuffer> frames = new ArrayList<>();
  private SendStream sender = new SendStream(Lane.BATCH, Frames.BASE_PACKET_LENGTH);
  private ReceiveStream receiver = new ReceiveStream(Lane.BATCH);

  @Test
  void decodesAMessageFromAnyOfItsFramesThatEqualItsSegmentsInNumber() {
    for (int trial = 0; trial < 500; trial++) {
      sender = new SendStream(Lane.BATCH, Frames.BASE_PACKET_LENGTH + 50 * (trial % 3));
      receiver = new ReceiveStream(Lane.BATCH);
      ByteBuffer message = writeMessage(1 + random.nextInt(40_000), 0.08);
      int segmentCount = (int) frames.stream().filter(this::isSegment).count();
      Collections.shuffle(frames, random);

      frames.subList(0, segmentCount - 1).forEach(this::readFrame);
      assertThat(receiver.hasMessage()).isFalse();
      readFrame(frames.get(segmentCount - 1));
      assertThat(receiver.takeMessage()).isEqualTo(message);
    }
  }

  @Test
  void completesAMessageWithTheParityOfTheNextOne() {
    ByteBuffer first = writeMessage(9_000, 0.007);
    assertThat(frames).hasSize(8);
    frames.subList(2, 8).forEach(this::readFrame);
    ByteBuffer second = writeMessage(8_000, 0.007);

    frames.stream().filter(this::isSegment).forEach(this::readFrame);
    assertThat(receiver.takeMessage()).isEqualTo(second);
    assertThat(receiver.hasMessage()).isFalse();
    readFrame(frames.getLast());
    assertThat(receiver.takeMessage()).isEqualTo(first);
    assertThat(receiver.getRecoveredCount()).isEqualTo(2);
  }

  @Test
  void coversSixtyFourSegmentsWithOneSymbolAtALowLossRate() {
    ByteBuffer message = writeMessage(85_000, 0.0005);
    assertThat(frames).hasSize(Symbols.MAXIMUM_COVERED_COUNT + 1);

    frames.subList(1, frames.size()).forEach(this::readFrame);
    assertThat(receiver.takeMessage()).isEqualTo(message);
  }

  @Override
  public ByteBuffer reserveFrame(int length) {
    frames.add(ByteBuffer.allocate(length));
    return frames.getLast();
  }

  @Override
  public void finishPacket() {}

  private ByteBuffer writeMessage(int length, double lossRate) {
    byte[] message = new byte[length];
    random.nextBytes(message);
    sender.addMessage(message);
    frames.clear();
    while (sender.hasFrame()) {
      sender.writeFrame(this, lossRate, 0);
    }
    return ByteBuffer.wrap(message);
  }

  private boolean isSegment(ByteBuffer frame) {
    return frame.get(0) == Frames.SEGMENT;
  }

  private void readFrame(ByteBuffer frame) {
    if (isSegment(frame)) {
      receiver.readSegment(frame.position(2));
    } else {
      receiver.readParity(frame.position(2));
    }
  }
}
