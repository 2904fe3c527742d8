package org.zinnia.transport.stream;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** The messages of one lane that wait to be sent. Cuts them into {@link Symbols}. */
final class MessageQueue {
  private final ArrayDeque<byte[]> messages = new ArrayDeque<>();

  /** The most bytes of data in one symbol. */
  private final int dataLimit;

  /** The bytes of the first message that are in earlier symbols. */
  private int takenLength;

  private long queuedBytes;

  MessageQueue(int packetLength) {
    dataLimit = packetLength - Frames.PARITY_HEADER_LENGTH - Symbols.HEADER_LENGTH;
  }

  void addMessage(byte[] message) {
    messages.add(message);
    queuedBytes += Integer.BYTES + message.length;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns about how many symbols the messages fill. */
  long countSymbols() {
    return Math.ceilDiv(queuedBytes, dataLimit);
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Returns a record of all the short messages that fit, or the next part of a long message. */
  byte[] takeSymbol() {
    boolean isLong = Integer.BYTES + messages.element().length > dataLimit;
    byte[] symbol = isLong ? takeMessagePart() : takeWholeMessages();
    queuedBytes -= symbol.length - Symbols.HEADER_LENGTH;
    return symbol;
  }

  private byte[] takeWholeMessages() {
    int length = 0;
    for (byte[] message : messages) {
      if (length + Integer.BYTES + message.length > dataLimit) {
        break;
      }
      length += Integer.BYTES + message.length;
    }
    ByteBuffer symbol = createSymbol(Symbols.START | Symbols.END, length);
    while (symbol.hasRemaining()) {
      byte[] message = messages.remove();
      symbol.putInt(message.length).put(message);
    }
    return symbol.array();
  }

  private byte[] takeMessagePart() {
    byte[] message = messages.element();
    boolean isStart = takenLength == 0;
    int remainingLength = (isStart ? Integer.BYTES : 0) + message.length - takenLength;
    boolean isEnd = remainingLength <= dataLimit;
    ByteBuffer symbol =
        createSymbol(
            (isStart ? Symbols.START : 0) | (isEnd ? Symbols.END : 0),
            Math.min(remainingLength, dataLimit));
    if (isStart) {
      symbol.putInt(message.length);
    }
    int partLength = symbol.remaining();
    symbol.put(message, takenLength, partLength);
    takenLength += partLength;
    if (isEnd) {
      messages.remove();
      takenLength = 0;
    }
    return symbol.array();
  }

  private static ByteBuffer createSymbol(int flags, int dataLength) {
    return ByteBuffer.allocate(Symbols.HEADER_LENGTH + dataLength)
        .putShort((short) (flags | dataLength));
  }
}
