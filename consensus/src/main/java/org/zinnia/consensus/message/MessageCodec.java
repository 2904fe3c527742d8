package org.zinnia.consensus.message;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;

/** The wire form of a message: a version byte, a type code and the body. */
public final class MessageCodec {
  private static final int FORMAT_VERSION = 2;

  private static final Map<Integer, MessageType> TYPES_BY_CODE = indexTypes(MessageType::code);
  private static final Map<Class<?>, MessageType> TYPES_BY_CLASS =
      indexTypes(MessageType::messageClass);

  private MessageCodec() {}

  public static ByteWriter writeMessage(ByteWriter writer, Message message) {
    MessageType type =
        Objects.requireNonNull(
            TYPES_BY_CLASS.get(message.getClass()), "the message class has no type code");
    return writer.writeByte(FORMAT_VERSION).writeByte(type.code()).write(message);
  }

  /** Decodes all of {@code frame} into a message that keeps no reference to it. */
  public static Message decodeMessage(ByteBuffer frame) {
    return ByteReader.decode(
        frame,
        reader -> {
          reader.readVersion("peer message", FORMAT_VERSION);
          int code = reader.readByte();
          MessageType type = TYPES_BY_CODE.get(code);
          if (type == null) {
            throw new InvalidDataException("message type code=" + code + " is unknown");
          }
          return type.decoder().apply(reader);
        });
  }

  /** Throws if two types have the same key. */
  private static <K> Map<K, MessageType> indexTypes(Function<MessageType, K> getKey) {
    return Stream.of(
            OrderingMessage.listTypes(),
            DisseminationMessage.listTypes(),
            GossipMessage.listTypes(),
            SyncMessage.listTypes(),
            PaymentRunMessage.listTypes())
        .flatMap(List::stream)
        .collect(Collectors.toUnmodifiableMap(getKey, Function.identity()));
  }
}
